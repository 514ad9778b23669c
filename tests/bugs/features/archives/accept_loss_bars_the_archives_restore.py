"""Every machine is lost. Before the operator restores the archive, two of the three new machines
are replaced once more, so `status` asks for `accept-loss`. That cluster has never had a job. So it
must take none until the archive is restored, and the restore must work. `control` replaces only
one."""

import time

from cases.vault.kit import CONTROL, conclude, job, lab, until

with lab() as c:
    id = c.submit(job(c.root / "first"))
    digest = c.result(id)
    assert c.catch_up()
    c.destroy()
    c.start()
    c.whole()
    time.sleep(3)
    replaced = ["n1"] if CONTROL else ["n1", "n2"]
    c.destroy(*replaced)
    c.start(*replaced)
    time.sleep(8)
    if "accept-loss" in c("status", "--timeout", 10)[1].get("error", ""):
        assert c.records("accept-loss", on="n0")[0] == 0
    assert until(lambda: "restore --archive" in str(c.whole()["warnings"]))
    code, said, _ = c.records("restore", "--archive")
    if code != 0:
        print(
            "a submission then gives:", c("submit", job(c.root / "new", seed=1), "--timeout", 5)[1]
        )
    conclude(
        said["error"] if code != 0 else c.result(id) != digest and "the result is not back",
        "the result is back",
    )
