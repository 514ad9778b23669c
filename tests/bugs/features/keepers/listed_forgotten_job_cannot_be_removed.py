"""After a backup, one job is cancelled and one ends. A `restore` lists both as forgotten, and the
manual says to `adhex remove` their ids. That must succeed, and free the arrays. In the control the
first job ends too."""

from cases.rolls.kit import CONTROL, calm, conclude, job, lab

with lab(archive=False) as c:
    assert c.records("backup", c.root / "records.bak")[0] == 0
    if CONTROL:
        c.result(c.submit(job(c.root / "first")))
    else:
        c.one("cancel", c.submit(job(c.root / "first", shape=(32, 24, 4), steps=400_000)))
    assert "exit" not in c.result(c.submit(job(c.root / "second", seed=2)))
    calm(c)
    code, said, _ = c.records("restore", c.root / "records.bak")
    assert code == 0 and len(said["forgotten"]) == 2, said
    calm(c)
    code, said, _ = c("remove", *[one["id"] for one in said["forgotten"]])
    left = c.status()["forgotten"]

conclude(
    "rolls-2",
    code and f"`remove` of the listed ids exits with {code}, and leaves {left}: {said['error']}",
    "the listed jobs were removed",
)
