"""Three keepers are stopped. On one disk, one bit of etcd's database flips, in the key of a
finished job. One damaged disk is allowed, and the other two are sound, so the result must come
back. `control` flips nothing."""

import sys
import time

from cases.harness.hosts import lab
from cases.records.keepers import conclude, finish, flip, missing, start, stop_with_best_copy_on

with lab(3) as c:
    start(c)
    jobs = [finish(c, seed) for seed in (1, 2)]
    time.sleep(3)
    c.kill(*c.nodes)
    start(c)  # Now the database has one revision of each key, as it has after etcd's compaction.
    stop_with_best_copy_on(c, "h0")
    if "control" not in sys.argv:
        flip(c, "h0", rb"record/state/job/%012d" % int(jobs[0][0]))

    def files():
        return sum(
            name.startswith(f"precious-{jobs[0][0]}-")
            for node in c.nodes
            for name in c.pieces(node)
        )

    before = files()
    start(c)
    time.sleep(5)
    wrong = missing(c, jobs)
    conclude(
        wrong
        and f"{wrong}; {files()} of its {before} files are left; status has the warnings "
        f"{c.status()['warnings']}",
        "both results came back",
    )
