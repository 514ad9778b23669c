"""A forward job with a speck of tissue runs on a cluster of one machine, and a second joins long
before it ends. The cluster "from then on needs two", and only one "that has only ever had one
machine saves nothing". So the result must say that it is saved. With `control` there is no
speck."""

import sys

from cases.recovery.tools import result, verdict, wait
from cases.stages.kit import cluster_of, slab

with cluster_of(1, threads=2) as c:
    id = c.one("submit", slab(c, "forward", 120_000, "control" not in sys.argv))["id"]
    first = wait(c, id, lambda s: s["step"] > 0, 60)
    c.nodes.append("n1")
    c.one("cluster", "add-node", "--dir", c.dir)
    got = result(c, id, limit=300)
    copies = {n: len(list(c.data(n).glob(f"pieces-1/precious-{id}-*"))) for n in c.nodes}
verdict(
    got["saved"],
    f"the machine joined at step {first['step']} of 120000; after {got['seconds']:.0f} s the "
    f"result says saved: {got['saved']}, and its pieces by node are {copies}",
)
