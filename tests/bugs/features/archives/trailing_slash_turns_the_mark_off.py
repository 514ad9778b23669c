"""admin-12 again, with the archive's path typed as a shell completes it: `--archive DIR/`. The
nodes first start before its mount is there, and the folder below the mount point has an empty
`archive/cluster`, without the mark. A job that `status` shows as archived must survive the loss of
all machines. A warning, or a `submit` that waits, would do too. The control has no slash."""

import shutil

from cases.rolls.kit import CONTROL, conclude, job, lab

with lab(archive=False) as c:
    c.destroy()
    given = str(c.archive) + ("" if CONTROL else "/")
    try:
        c.one("cluster", "up", "--dir", c.dir, "--threads", 1, "--archive", given)
    finally:
        c("cluster", "down", "--dir", c.dir)
    for node in c.nodes:
        shutil.rmtree(c.data(node))
    for entry in list((c.archive / "cluster").iterdir()):  # As `cluster init` leaves it.
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    c.shared.rename(c.server)
    (c.archive / "cluster").mkdir(mode=0o700, parents=True)
    c.mounts = True
    c.start(mounted=False)
    code, said, _ = c("submit", job(c.root / "job"), "--timeout", 25)
    if code != 0:
        conclude("rolls-5", "", f"no job is taken: {said['error']}")
    digest, status = c.result(said["id"]), c.catch_up(40)
    if not status or "archive" in str(status["warnings"]):
        conclude("rolls-5", "", "`status` does not show the job as archived")
    c.destroy()
    shutil.rmtree(c.archive)  # It was on the machines' own disks.
    c.start()
    code, restored, _ = c.records("restore", "--archive")
    back = c.result(said["id"], "--timeout", 20)

conclude(
    "rolls-5",
    back != digest
    and f"no job was behind and nothing warned, but the restore brought back "
    f"{restored.get('restored', 0)} jobs, and `result` gives {back}",
    "the job came back",
)
