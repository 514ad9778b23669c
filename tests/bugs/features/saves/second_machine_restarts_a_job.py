"""A forward job with a speck of tissue runs on a cluster of one machine, and a second joins.
It must not begin again: it either ends its beat, or goes on from a save. With `control` there is no
speck."""

import sys

from cases.recovery.tools import verdict, wait
from cases.stages.kit import cluster_of, next_epoch, slab

with cluster_of(1, threads=2) as c:
    id = c.one("submit", slab(c, "forward", 2_000_000, "control" not in sys.argv))["id"]
    last = first = wait(c, id, lambda s: (s["seconds"] or 0) > 15, 120)
    c.nodes.append("n1")
    c.one("cluster", "add-node", "--dir", c.dir)
    while (s := wait(c, id, lambda s: True, 20))["epoch"] == first["epoch"]:
        if s["state"] == "done":
            assert "control" not in sys.argv, "without a speck it must not wait for its beat's end"
            verdict(not s["recoveries"], f"it ended in its first epoch, with {s['recoveries']}")
        assert s["state"] in ("running", "queued"), s
        last = s if s["step"] > last["step"] else last
    after = next_epoch(c, first)
verdict(
    after["step"] >= first["step"],
    f"the machine joined at step {first['step']}; the job ran on to step {last['step']} and "
    f"{last['seconds']:.0f} s, and its next epoch is at step {after['step']}",
)
