"""One node's compute thread stops while it is idle, and the node still answers. A job of a
second must still end, within 150 s."""

import time

from cases.harness.cluster import cluster
from cases.recovery.tools import frozen_threads, job, result, status, verdict, wait

with cluster(4) as c:
    path = job(c.root / "job.toml")
    calm = result(c, c.one("submit", path)["id"])
    time.sleep(3)
    with frozen_threads(c.pids("n3")[0]):
        id = c.one("submit", path)["id"]
        s = wait(c, id, lambda s: False, 150)
        whole = status(c)
        seen = result(c, id) if s["state"] == "done" else None
        c.kill("n3")
verdict(
    seen and seen["digest"] == calm["digest"],
    f"the job is {s['state']} at {s['phase']} step {s['step']} in epoch {s['epoch']}, on "
    f"{s['nodes']}; "
    f"the nodes are {[n['state'] for n in whole['nodes']]}; warnings: "
    f"{whole['warnings'] + s['warnings']}",
)
