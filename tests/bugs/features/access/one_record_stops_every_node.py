"""A researcher's own finished job, sent again with an origin that is not a number. The command
would refuse it; a node must too, and stay up."""

import contextlib
import json
import math
import time

from cases.access.lab import GRID, PROBLEM, Client, can_work, dead, start_again, user, verdict
from cases.harness.cluster import cluster

JOB = {
    "kind": "forward",
    "accept": ["coarse-grid", "coarse-step"],
    "model": {"name": "acoustic"},
    "time": {"dt": 4e-5, "steps": 40},
    "grid": {"shape": [24, 20, 1], "spacing": 0.25, "blocks": [2, 1, 1]},
    "beat": [
        {
            "receivers": [[1, 1, 0]],
            "stimulus": [{"center": [2, 2, 0], "radius": 0.3, "amplitude": 1, "frequency": 800}],
        }
    ],
}

with cluster(3) as c:
    ana, ben = user(c, "ana"), user(c, "ben")
    (c.root / "job.json").write_text(json.dumps(JOB))
    id = int(c.one("submit", c.root / "job.json", *ana)["id"])
    c.until(id, lambda status: status["state"] == "done")
    client = Client(ana[1])
    record = client.record(id)
    c.until(
        client.submit(record), lambda status: status["state"] == "done"
    )  # As it is, it does no harm.
    record[PROBLEM][GRID][2][0] = math.nan
    with contextlib.suppress(OSError):  # A node may hang up on such a record.
        client.submit(record)
    ended = []
    for _ in range(3):
        time.sleep(8)
        ended.append(len(dead(c)))
        start_again(c)
    works = can_work(c, ben)
verdict(
    "one_record_stops_every_node",
    (any(ended) or not works)
    and f"{ended[0]} of 3 nodes end, and {ended[1]} and {ended[2]} after two restarts; another "
    f"user {'can' if works else 'cannot'} work",
    "no node ends",
)
