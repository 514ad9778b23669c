"""A cluster is made with its archive on a mount. Its nodes first start before that mount is
there, and the folder below the mount point has an empty `archive/cluster`. A job that `status` then
shows as archived must survive the loss of all machines. A warning, or a `submit` that waits, would
do too. In the control the mount is there."""

import shutil

from cases.admin.kit import CONTROL, conclude, job, lab

with lab(mounts=True) as c:
    c.destroy()
    for entry in list((c.server / "archive/cluster").iterdir()):  # As `cluster init` leaves it.
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    (c.archive / "cluster").mkdir(mode=0o700, parents=True)
    c.start(mounted=CONTROL)
    code, said, _ = c("submit", job(c.root / "job"), "--timeout", 40)
    if code != 0:
        assert not CONTROL, said
        conclude("admin-12", "", f"no job is taken: {said['error']}")
    digest, status = c.result(said["id"]), c.catch_up(40)
    if not status or "archive" in str(status["warnings"]):
        assert not CONTROL, status
        conclude("admin-12", "", "`status` does not show the job as archived")
    c.destroy()
    shutil.rmtree(c.archive)  # It was on the machines' own disks.
    c.start()
    code, restored, _ = c.records("restore", "--archive")
    back = c.result(said["id"], "--timeout", 20)

conclude(
    "admin-12",
    back != digest
    and f"no job was behind and nothing warned, but the restore brought back "
    f"{restored.get('restored', 0)} jobs, and `result` gives {back}",
    "the job came back",
)
