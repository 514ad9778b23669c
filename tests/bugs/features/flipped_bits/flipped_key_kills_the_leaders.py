"""Three keepers are stopped. On one disk, one bit of etcd's database flips, in the entry that
erased a finished job's specification. One damaged disk is allowed, so the cluster must restart,
and no node may end. `control` flips nothing."""

import sys
import time

from cases.harness.hosts import lab, until
from cases.records.keepers import (
    conclude,
    finish,
    flip,
    missing,
    sound,
    start,
    stop_with_best_copy_on,
)

with lab(3) as c:
    start(c)
    jobs = [finish(c, seed) for seed in (1, 2)]
    time.sleep(3)
    stop_with_best_copy_on(c, "h0")
    if "control" not in sys.argv:
        flip(
            c, "h0", rb"record/state/spec/%012d(?!\x10)" % int(jobs[0][0])
        )  # An erasing entry has no revisions after its key.
    for node in c.nodes:
        c.start(node)

    def ended():
        return [n for n in c.nodes if not c.alive(n)]

    until(lambda: len(ended()) > 1 or sound(c), 40)
    if dead := ended():
        conclude(
            f"{', '.join(dead)} ended, with code {c.running[dead[0]].returncode}: "
            f"{c.log(dead[0]).splitlines()[-1][-120:]}",
            "",
        )
    conclude(missing(c, jobs), "both results came back")
