"""As wardens-6. Two of three nodes boot without the mount and see an old copy of the archive, which
the cluster rightly refuses. Then the sound node's mount hangs for 40 s, or with `error` fails for
6 s. What shows as archived after it is back must survive the loss of all machines. In `control` the
mount stays sound. Needs root and /dev/fuse."""

import os
import shutil
import subprocess
import sys
import time

from cases.vault.kit import CONTROL, job, lab, until


def hang(c):
    inside = ["nsenter", "-m", "-t", str(c.running["n0"].pid)]
    dead = os.open("/dev/fuse", os.O_RDWR)  # Nobody serves it.
    options = f"fd={dead},rootmode=40000,user_id=0,group_id=0"
    mount = ["mount", "-ic", "-t", "fuse", "-o", options, "dead", c.shared]
    subprocess.run([*inside, *mount], pass_fds=[dead], check=True)
    time.sleep(40)
    subprocess.run([*inside, "umount", "-icl", c.shared], check=True)
    os.close(dead)


def fail(c):
    (c.server / "archive").rename(c.server / "away")
    time.sleep(6)
    (c.server / "away").rename(c.server / "archive")


with lab(mounts=True) as c:
    ids = [c.submit(job(c.root / "first"))]
    c.result(ids[0])
    assert c.catch_up()
    c.stop()
    shutil.copytree(c.server / "archive", c.archive)
    c.start()
    ids.append(c.submit(job(c.root / "second", seed=5)))
    c.result(ids[1])
    assert c.catch_up()
    c.stop()
    c.start("n0")
    time.sleep(2)
    c.start("n1", "n2", mounted=False)
    refused = until(lambda: "do all nodes share" in str(c.whole()["warnings"]), 15)
    time.sleep(40) if CONTROL else fail(c) if "error" in sys.argv else hang(c)
    ids.append(c.submit(job(c.root / "third", seed=1)))
    before = {id: c.result(id) for id in ids}
    c.catch_up(20)
    time.sleep(35)  # The leader looks every 30 s.
    promised, status = [id for id in ids if c.status(id)["archive"]["has"]], c.status()
    print(c.bring_back())
    lost = [id for id in promised if c.result(id, limit=20) != before[id]]
print(
    f"cellars-1 {'FAILS' if lost else 'holds'}: refused at first: {refused}; {promised} were "
    f"shown as archived, with {status['archive']['jobs_behind']} behind and the warnings "
    f"{status['warnings']}; {lost} are lost"
)
sys.exit(bool(lost))
