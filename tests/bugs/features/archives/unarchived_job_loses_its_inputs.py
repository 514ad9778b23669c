"""The archive takes no new folder, so a saved job that waits in its queue is not archived. The
operator runs `records restore --archive`, which lists that job as forgotten. So `status` must list
it too, and its inputs must stay until it is removed. With `slow` it waits for the clean-up, up to
15 minutes, and then undoes the restore and asks for the result. In `control` the job is forgotten
by a backup's restore instead. Needs root, for the mounts."""

import sys

from cases.harness.hosts import go_private, sh
from cases.vault.kit import CONTROL, conclude, job, lab, until

go_private()
sh("ip", "link", "set", "lo", "up")
with lab(memory="64MiB") as c:
    c.add("w0", "1GiB")
    c.whole()
    c.result(c.submit(job(c.root / "first")))
    assert c.catch_up()
    c.lead_by("n1", "n2")
    assert c.records("backup", c.root / "records.bak")[0] == 0
    c.stop("w0")  # The job fits only there, so it waits.
    until(lambda: c.status()["nodes"][-1]["state"] != "up")
    (jobs,) = c.archive.glob("cluster/*/")
    sh("mount", "--bind", "-o", "ro", jobs, jobs)
    id = c.submit(job(c.root / "large", "gradient", 0, (128, 128, 24), 100, (1, 1, 1)))
    until(lambda: False, 8)
    said = c.records("restore", c.root / "records.bak" if CONTROL else "--archive")[1]
    assert [one["id"] for one in said["forgotten"]] == [id], said
    assert CONTROL or said["not_archived"] == [id], said
    c.whole()
    sh("umount", "-l", jobs)
    listed = until(lambda: id in c.whole()["forgotten"], 40)
    if "slow" not in sys.argv:
        conclude(
            not listed and "the forgotten job is not listed, so nothing keeps its inputs", "listed"
        )

    def inputs():
        return sum(f.stat().st_size > 1e6 for f in c.dir.glob("nodes/n*/data/pieces-1/input-*"))

    had = inputs()
    until(lambda: not inputs(), 780, 5)
    print("copies of its input:", had, "then", inputs())
    assert c.records("restore", said["set_aside"])[0] == 0
    c.start("w0")
    c.whole()
    back = c.result(id, limit=45)
    conclude("exit" in back and c.status(id)["reason"][:60], "the job gave its result")
