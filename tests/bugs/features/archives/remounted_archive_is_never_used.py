"""The file server of a cluster's archive dies, so its mount hangs for three minutes. The operator
does the usual thing: `umount -l`, and the same files are mounted from a standby. The calls that
hung stay hung. The archive must catch up. In the control they end with an error. Needs root and
/dev/fuse."""

import os
import subprocess
import sys
import time

from cases.vault.kit import CONTROL, job, lab

if "inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "inside"])

with lab() as c:
    c.result(first := c.submit(job(c.root / "first")))
    assert c.catch_up()
    dead = os.open("/dev/fuse", os.O_RDWR)  # Nobody serves it.
    options = f"fd={dead},rootmode=40000,user_id=0,group_id=0"
    mount = ["mount", "-ic", "-t", "fuse", "-o", options, "dead", c.shared]
    subprocess.run(mount, pass_fds=[dead], check=True)
    ids = [c.submit(job(c.root / "during", seed=1))]
    time.sleep(180)
    subprocess.run(["umount", "-icl", c.shared], check=True)
    if CONTROL:
        os.close(dead)
    assert c.entries(first)
    ids.append(c.submit(job(c.root / "after", seed=2)))
    before = {id: c.result(id) for id in ids}
    c.catch_up(150)
    status = c.status()
    c.bring_back()
    lost = [id for id in ids if c.result(id, limit=20) != before[id]]
print(
    f"wardens-3 {'FAILS' if lost else 'holds'}: after the new mount, "
    f"{status['archive']['jobs_behind']} "
    f"jobs stayed behind, with {status['warnings']}; the loss of all machines then lost {lost}"
)
sys.exit(bool(lost))
