"""Three users' fits with sleeping tiles queue for six machines, and one machine dies. Each fit that
ran must go on, and only the one on that machine may start again. With `control` the nodes have a
third more memory. SIZES has other arguments."""

import sys
import time

import numpy as np
from cases.crowd.kit import end, user, write
from cases.harness import jobs
from cases.harness.cluster import cluster

SIZES = {"": (6, 176), "control": (6, 236), "between": (6, 196), "three": (3, 350)}
NODES, MIB = SIZES["".join(sys.argv[1:])]
LIMIT = 60


def running():
    return {job["id"]: job for job in c.one("status")["jobs"] if job["nodes"]}


with cluster(NODES, f"{MIB}MiB") as c:
    users = [user(c, name) for name in ("ana", "bob", "cy")]
    job = jobs.heart(np.random.default_rng(1), "fit", (768, 32, 16), (24, 1, 1), 400, dt=0.06)
    jobs.fit(job, ("scale",), iterations=200, coarse=False, pinned=True, error_bars=12)
    path = write(c.root / "fit", {**job, "accept": ["all"]})
    for who in users:
        c.one("submit", path, *who)
    time.sleep(15)
    before, leader = running(), c.one("status")["leader"]
    dead = next(node for job in before.values() for node in job["nodes"] if node != leader)
    c.kill(dead)
    began = time.time()
    while True:
        now = running()
        waiting = [id for id in before if id not in now or dead in now[id]["nodes"]]
        if not waiting or time.time() - began > LIMIT:
            break
        time.sleep(0.5)
    waited = time.time() - began
    blaming = [id for id, job in now.items() if any(dead in r["cause"] for r in job["recoveries"])]
end(
    waiting or len(blaming) != 1,
    f"the fits ran on {[job['nodes'] for job in before.values()]}. {waited:.0f} s after {dead} "
    f"died, {waiting} wait, and {blaming} have started again for it",
)
