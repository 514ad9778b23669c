"""As ballots-2, on three nodes. The archive was once copied to a new server, and has since got a
job. Two nodes boot without the mount, and see the old copy. The cluster rightly refuses that copy.
Then the sound node is paused for 3 s. What shows as archived must survive the loss of all machines.
`control` has no pause. Nor has `upgrade`, where the cluster comes from 0.4.0 at that boot. Needs
root, for the mounts."""

import shutil
import signal
import sys
import time

from cases.operator.ops import old_program
from cases.vault.kit import ADHEX, CONTROL, job, lab, until

UPGRADE = "upgrade" in sys.argv

with lab(mounts=True, program=old_program("829d7477") if UPGRADE else ADHEX) as c:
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
    c.program = ADHEX
    c.start("n0")
    time.sleep(2)
    c.start("n1", "n2", mounted=False)
    c.whole()
    refused = until(lambda: "do all nodes share" in str(c.whole()["warnings"]), 10)
    if not CONTROL and not UPGRADE:
        c.running["n0"].send_signal(signal.SIGSTOP)
        time.sleep(3)
        c.running["n0"].send_signal(signal.SIGCONT)
        c.whole()
    ids.append(c.submit(job(c.root / "third", seed=1)))
    before = {id: c.result(id) for id in ids}
    c.catch_up(30)
    promised, status = [id for id in ids if c.status(id)["archive"]["has"]], c.status()
    print(status["leader"], status["warnings"], c.bring_back())
    lost = [id for id in promised if c.result(id, limit=20) != before[id]]
behind = status["archive"]["jobs_behind"]
seen = f"refused at first: {refused}; {promised} were shown as archived, with {behind} behind"
print(f"wardens-6 {'FAILS' if lost else 'holds'}: {seen}, and {lost} are lost")
sys.exit(bool(lost))
