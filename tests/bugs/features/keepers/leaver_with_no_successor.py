"""As leaver_counts_as_damaged.py, but on three machines, so that no successor can be added
before the leaver goes. One bad disk of three is allowed, so the records must restart by
themselves. It is tried four times. `control` loses the disk 8 s later."""

import shutil
import sys
import time

from cases.harness.hosts import lab, until
from cases.records.keepers import conclude, drain_until_removed, finish, missing, start, why

with lab(3) as c:
    start(c)
    jobs = [finish(c, 1)]
    for _attempt in range(4):
        leaver, victim = drain_until_removed(c)
        time.sleep(8 * ("control" in sys.argv))
        c.kill(victim)
        shutil.rmtree(c.data(victim) / "records")
        c.start(victim)
        time.sleep(3)
        if not until(c.status, 60):
            conclude(f"nothing is served after 60 s: {why(c)}", "")
        c.one("cluster", "resume", leaver)
    conclude(missing(c, jobs), "the records restarted four times")
