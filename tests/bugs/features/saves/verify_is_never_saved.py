"""`verify` is seven runs or more. A node dies each time that 60% of all that work has been done.
With saves, two such rounds are enough. It must end within three."""

import json
import time

from cases.harness.cluster import cluster
from cases.recovery.tools import Work, job, kill_one, status, verdict

with cluster(5) as c:
    path = job(c.root / "job.toml", shape=(64, 64, 32), steps=2400, blocks=(3, 2, 1))
    clock = Work(c)
    code, calm = c("verify", path, limit=80)
    work, kills = clock(), 0
    running = c.start("verify", path)
    try:
        while running.poll() is None and kills < 3:
            start = clock()
            while running.poll() is None and clock() - start < 0.6 * work:
                time.sleep(0.05)
            if running.poll() is None and (s := status(c, 2)) and s["state"] == "running":
                kills += 1
                kill_one(c, s)
        same = (
            running.poll() == 0
            and json.loads(running.communicate()[0].splitlines()[-1]) == calm[-1]
        )
    finally:
        running.kill()
verdict(
    same,
    f"it takes {work:.0f} core-seconds; after {kills} faults, each {0.6 * work:.0f} after the "
    f"last, " + ("it ended" if same else "it has not ended"),
)
