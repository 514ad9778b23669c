"""A long job has failed one check on each of two machines, and the operator has lifted their bars.
The third, on which the job now runs, is drained. The job must move. The control flips nothing.
It needs the right to trace its own nodes."""

import time

from cases.bounds.kit import forward
from cases.harness.cluster import cluster
from cases.harness.memory import flip, places_of, stopped
from cases.suspects.kit import CONTROL, until, verdict

SIGMA_T = 0.1234567

with cluster() as c:
    tissue = {"sigma_l": 0.3, "sigma_t": SIGMA_T}
    job = forward(
        c.root / "job.json", [48, 48, 16], steps=9_000_000, blocks=(1, 1, 1), tissue=tissue
    )
    id, hit = c.one("submit", job)["id"], []

    def saves_elsewhere(said):
        return said["saved_step"] and said["nodes"] and not set(said["nodes"]) & set(hit)

    for _ in range(0 if CONTROL else 2):
        hit.append(c.until(id, saves_elsewhere)["nodes"][0])
        with stopped(pid := c.pids(hit[-1])[0]):
            for place in places_of(SIGMA_T, pid):
                flip(place, pid)
    (last,) = c.until(id, saves_elsewhere)["nodes"]
    time.sleep(15)
    for node in hit:
        c("cluster", "resume", node)
    drain = c.start("cluster", "drain", last)
    moved = until(lambda: last not in c.one("status", id)["nodes"], 60, 1)
    drain.kill()
    status = c.one("status")
    nodes = {node["name"]: (node["state"], node["note"]) for node in status["nodes"]}
    print([recovery["cause"] for recovery in c.one("status", id)["recoveries"]])
verdict(
    not moved,
    f"the job {'left' if moved else 'is after 60 s still on'} {last}: {nodes} {status['warnings']}",
)
