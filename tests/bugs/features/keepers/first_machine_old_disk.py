"""A cluster is made with one host, and a snapshot is taken of its disk. It grows to three
keepers, and finishes jobs. After a power cut the first machine comes back with that snapshot,
and restarts twice before the others return. One old disk of three is allowed, so the jobs must
stay. `control` takes the snapshot after the growth."""

import sys
import time

from cases.harness.hosts import lab, until
from cases.records.keepers import (
    conclude,
    finish,
    grow,
    missing,
    roll_back,
    settle,
    snapshot,
    sound,
    start,
)

with lab(1) as c:
    start(c)
    if "control" not in sys.argv:
        snapshot(c, "h0")
    grow(c, "h1", "h2")
    settle(c)
    if "control" in sys.argv:
        snapshot(c, "h0")
        settle(c)
    jobs = [finish(c, seed) for seed in (1, 2)]
    time.sleep(4)
    c.kill(*c.nodes)
    roll_back(c, "h0")
    for _ in range(0 if "control" in sys.argv else 2):
        c.start("h0")
        time.sleep(3)
        c.kill("h0")
    c.start("h0")
    time.sleep(3)
    c.start("h1"), c.start("h2")
    until(lambda: sound(c), 40)
    wrong = missing(c, jobs)
    conclude(
        wrong and f"{wrong}; status has the warnings {(c.status() or {}).get('warnings')}",
        "both results came back",
    )
