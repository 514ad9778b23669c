"""One researcher queues up to 400 jobs with large records, far below her 1,000. Another must
still be able to run one job. It needs 3 GB of disk."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from cases.access.lab import user, verdict
from cases.harness.cluster import cluster, job

with cluster(2) as c:
    ana, ben = user(c, "ana"), user(c, "ben")

    def submit(values):
        file = c.root / f"{values}.json"
        if not file.exists():
            np.save(c.root / f"{values}.npy", np.sin(0.01 * np.arange(values)))
            file.write_text(
                json.dumps(
                    {
                        "kind": "forward",
                        "accept": ["coarse-grid", "coarse-step"],
                        "model": {"name": "acoustic"},
                        "resources": {"save_every": 0},
                        "grid": {"shape": [128, 128, 1], "spacing": 0.25, "blocks": [1, 1, 1]},
                        "time": {"dt": 4e-5, "steps": 10_000_000},
                        "beat": [
                            {
                                "receivers": [[1, 1, 0]],
                                "stimulus": [
                                    {
                                        "center": [2, 2, 0],
                                        "radius": 0.3,
                                        "amplitude": 1,
                                        "wavelet": f"{values}.npy",
                                    }
                                ],
                            }
                        ],
                    }
                )
            )
        return c("submit", file, *ana, limit=100)[0] == 0

    taken = int(submit(450_000))
    with ThreadPoolExecutor(4) as pool:
        while taken < 400 and (more := sum(pool.map(submit, [450_000] * 4))):
            taken += more
    for values in (100_000, 20_000, 4_000, 800, 100, 2):
        while taken < 450 and submit(values):
            taken += 1
    code, lines = c("submit", job(c.root / "small.toml"), *ben)
verdict(
    "one_user_fills_the_records",
    code != 0
    and f"after Ana's {taken} jobs, Ben's only job exits with {code}: {lines[-1]['error']}",
    f"Ben can submit after Ana's {taken} jobs",
)
