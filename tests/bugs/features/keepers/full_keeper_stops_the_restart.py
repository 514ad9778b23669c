"""Three keepers and a fourth node lose power. One keeper comes back without its records, and
with 20 MiB free: enough for the node, too little for etcd. One bad disk of three is allowed, so
the cluster must restart by itself. Now and then the founding outruns etcd's failure, so it is
tried three times. `control` fills the disk of the node that is no keeper."""

import shutil
import sys

from cases.harness.hosts import lab, until
from cases.records.keepers import conclude, finish, missing, settle, start, why

with lab(4, disk_mib=400) as c:
    start(c)
    jobs = [finish(c, 1)]
    for _attempt in range(3):
        keepers = settle(c)["keepers"]
        full = next(n for n in reversed(c.nodes) if (n in keepers) != ("control" in sys.argv))
        c.kill(*c.nodes)
        shutil.rmtree(c.data(full) / "records")
        c.fill(full, leave_mib=20)
        for node in c.nodes:
            c.start(node)
        if not until(c.status, 75):
            conclude(
                f"nothing is served after 75 s, with {sum(map(c.alive, c.nodes))} of 4 nodes "
                f"running: {why(c)}",
                "",
            )
        c.unfill(full)
    conclude(missing(c, jobs), "the cluster restarted three times")
