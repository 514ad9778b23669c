"""As cellars-2: two of three nodes boot without the mount, and see a copy from the archive's last
term, which the cluster rightly refuses. Then the sound node's mount fails for 6 s, as in cellars-1.
That node is up throughout. What shows as archived after its mount is back must survive the loss of
all machines. In `control` the mount stays sound. Needs root, for the mounts."""

import shutil
import sys
import time

from cases.vault.kit import CONTROL, job, lab, until

with lab(mounts=True) as c:
    ids = [c.submit(job(c.root / "first"))]
    c.result(ids[0])
    assert c.catch_up()
    time.sleep(5)
    shutil.copytree(c.server / "archive", c.archive)
    ids.append(c.submit(job(c.root / "second", seed=5)))
    c.result(ids[1])
    assert c.catch_up()
    time.sleep(5)
    c.kill()
    c.start("n0")
    time.sleep(2)
    c.start("n1", "n2", mounted=False)
    assert until(lambda: "do all nodes share" in str(c.whole()["warnings"]), 30), "not refused"
    if not CONTROL:
        (c.server / "archive").rename(c.server / "away")
        time.sleep(6)
        (c.server / "away").rename(c.server / "archive")
    ids.append(c.submit(job(c.root / "third", seed=1)))
    before = {id: c.result(id) for id in ids}
    c.catch_up(5)
    time.sleep(35)  # The leader looks every 30 s.
    promised, status = [id for id in ids if c.status(id)["archive"]["has"]], c.status()
    print(c.bring_back())
    lost = [id for id in promised if c.result(id, limit=20) != before[id]]
print(
    f"seams-2 {'FAILS' if lost else 'holds'}: {promised} were shown as archived, with "
    f"{status['archive']['jobs_behind']} behind; {lost} are lost; warnings {status['warnings']}"
)
sys.exit(bool(lost))
