"""A cluster is made with one host, and grows to three keepers. After a power cut the first
machine comes back with an empty disk, and is the first to start. One empty disk of three is
allowed, so the finished jobs must come back. `control` empties another machine's disk instead."""

import shutil
import sys
import time

from cases.harness.hosts import job, lab, until
from cases.records.keepers import conclude, finish, grow, missing, settle, sound, start

with lab(1) as c:
    start(c)
    grow(c, "h1", "h2")
    settle(c)
    jobs = [finish(c, seed) for seed in (1, 2)]
    time.sleep(4)
    c.kill(*c.nodes)
    emptied = "h1" if "control" in sys.argv else "h0"
    shutil.rmtree(c.data(emptied))
    c.start(emptied)
    time.sleep(2)
    for node in c.nodes:
        if node != emptied:
            c.start(node)
    until(lambda: sound(c), 40)
    wrong = missing(c, jobs)
    if wrong and (reply := c("submit", job(c.root / "later", seed=9), limit=20))["rc"] == 0:
        wrong += (
            f"; status has the warnings {c.status()['warnings']}; the next submission gets the "
            f"id {reply['out'][-1]['id']}"
        )
    conclude(wrong, "both results came back")
