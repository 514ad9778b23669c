"""The leader's mount of the archive is missing, and under the mount point it has an empty
`archive/cluster`, as `cluster init --archive` or the manual's `mkdir -p` leave there. The other two
nodes have the mount. Two long jobs of one block are submitted. Whatever `status` then shows as
archived must outlive the machines. In `control` the mount point is empty. Needs root."""

import shutil
import time

from cases.vault.kit import CONTROL, conclude, job, lab, until

with lab(mounts=True) as c:
    assert until(lambda: list(c.server.glob("archive/cluster/*.head")))
    c.lead_by("n0")
    if not CONTROL:
        (c.archive / "cluster").mkdir(parents=True)
    c.mount("n0", False)
    paths = [job(c.root / f"{i}", "gradient", i, (48, 48, 8), 10**6, (1, 1, 1)) for i in range(2)]
    for path in paths:
        path.write_text(path.read_text().replace('"dt"', '"dense": true, "dt"'))
    ids = [c.submit(path) for path in paths]
    time.sleep(35)
    status = c.status()
    shown = [id for id in ids if c.status(id)["archive"]["has"]]
    print("shown:", shown, status["archive"], status["warnings"])
    c.kill()
    shutil.rmtree(c.archive, ignore_errors=True)  # The leader's own disk.
    print(c.bring_back())
    lost = [id for id in shown if c("status", id)[0] != 0]
    conclude(
        lost
        and f"jobs {lost} were shown as archived, with {status['archive']['jobs_behind']} "
        "behind, and are gone",
        "all that was shown as archived is back",
    )
