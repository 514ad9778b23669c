"""The archive is copied while the cluster runs, which then archives another job under the same
leader. After a reboot two of three nodes lack the mount, and see the copy. The sound node is up
throughout, and sees later heads. What shows as archived must survive the loss of all machines. In
`control` the cluster restarts once more after the copy. Needs root, for the mounts."""

import shutil
import sys
import time

from cases.vault.kit import CONTROL, job, lab

with lab(mounts=True) as c:
    ids = [c.submit(job(c.root / "first"))]
    c.result(ids[0])
    assert c.catch_up()
    time.sleep(5)
    shutil.copytree(c.server / "archive", c.archive)
    if CONTROL:
        c.stop()
        c.start()
    ids.append(c.submit(job(c.root / "second", seed=5)))
    c.result(ids[1])
    assert c.catch_up()
    time.sleep(5)
    c.kill()
    c.start("n0")
    time.sleep(2)
    c.start("n1", "n2", mounted=False)
    c.whole()
    ids.append(c.submit(job(c.root / "third", seed=1)))
    before = {id: c.result(id) for id in ids}
    c.catch_up(20)
    promised, status = [id for id in ids if c.status(id)["archive"]["has"]], c.status()
    print(c.bring_back())
    lost = [id for id in promised if c.result(id, limit=20) != before[id]]
print(
    f"cellars-2 {'FAILS' if lost else 'holds'}: {promised} were shown as archived, with "
    f"{status['archive']['jobs_behind']} behind; {lost} are lost; warnings {status['warnings']}"
)
sys.exit(bool(lost))
