"""Three users' fits with sleeping tiles queue for memory on six machines, so two run as a pair,
each with half of every node's memory. One machine dies. "Both still fit if a node dies", so both
must go on. With `control` the nodes have a third more memory. SIZES has other arguments."""

import sys
import time

import numpy as np
from cases.crowd.kit import end, user, write
from cases.harness import jobs
from cases.harness.cluster import cluster

SIZES = {"": (6, 176), "control": (6, 236), "between": (6, 196), "three": (3, 350)}
NODES, MIB = SIZES["".join(sys.argv[1:])]
LIMIT = 60

with cluster(NODES, f"{MIB}MiB") as c:
    ana, bob, cy = (user(c, name) for name in ("ana", "bob", "cy"))
    job = jobs.heart(np.random.default_rng(1), "fit", (768, 32, 16), (24, 1, 1), 400, dt=0.06)
    jobs.fit(job, ("scale",), iterations=200, coarse=False, pinned=True, error_bars=12)
    path = write(c.root / "fit", {**job, "accept": ["all"]})
    first, *pair, third = (c.one("submit", path, *who)["id"] for who in (cy, ana, bob, cy))
    c.one("cancel", first)  # It began before there was a queue.
    for id in pair:
        assert len(c.until(id, lambda s: s["step"] > 0)["nodes"]) == NODES
    before = c.one("status")
    shares = [round(n["reserved_memory"] / n["memory"], 2) for n in before["nodes"]]
    c.kill(dead := next(node for node in c.nodes if node != before["leader"]))
    began = time.time()
    while True:
        both = [job for job in c.one("status")["jobs"] if job["id"] in pair]
        waiting = [job for job in both if not job["nodes"] or dead in job["nodes"]]
        if not waiting or time.time() - began > LIMIT:
            break
        time.sleep(0.5)
    waited, state = time.time() - began, c.one("status", third)["state"]
end(
    waiting,
    f"the pair had {shares} of the nodes' memory. After {waited:.0f} s its jobs' nodes, "
    f"evaluations and waits are {[(j['nodes'], j['evaluation'], j['waits_for']) for j in both]}. "
    f"The third fit is {state}",
)
