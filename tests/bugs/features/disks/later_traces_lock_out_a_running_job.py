"""A long job runs, and a sweep of acoustic shots behind it brings 4 MiB of recorded traces for each
job. operating.md says that `submit` waits to send new inputs that would take a running job's room.
With the word `control`, each shot brings 4 MiB as a field of speeds, and all share their traces."""

import json
import threading
import time

import numpy as np
from cases.bounds.kit import CONTROL, forward, why
from cases.harness.hosts import lab, until
from cases.known.kit import end

SHAPE, RECEIVERS, STEPS = [1024, 512, 1], 256, 2048


def shot(seed):
    rng = np.random.default_rng
    np.save(c.root / "speed", rng(seed * CONTROL).uniform(1.4, 1.5, SHAPE))
    np.save(c.root / "traces", rng(seed * (not CONTROL)).normal(size=(RECEIVERS, STEPS)))
    np.save(c.root / "wavelet", np.sin(0.1 * np.arange(STEPS)))
    source = {"center": [5, 5, 0], "radius": 0.1, "amplitude": 1, "wavelet": "wavelet.npy"}
    receivers = [[2 + n / 4, 8, 0] for n in range(RECEIVERS)]
    keys = {
        "kind": "gradient",
        "accept": ["all"],
        "model": {"name": "acoustic", "speed": "speed.npy"},
        "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [1, 1, 1]},
        "time": {"dt": 0.01, "steps": STEPS},
        "beat": [{"receivers": receivers, "observed": "traces.npy", "stimulus": [source]}],
        "resources": {"save_every": 0},
    }
    (file := c.root / "b.json").write_text(json.dumps(keys))
    return file


with lab(3, disk_mib=256) as c:
    c.up()
    time.sleep(12)
    c.one("check", shot(0))
    first = c.submit(
        forward(c.root / "a.json", [128] * 3, 4, steps=1200, resources={"save_every": 0})
    )
    assert until(lambda: c.status(first)["state"] == "running", 20), c.status(first)
    over = threading.Event()

    def sweep():
        for seed in range(60):
            if not over.is_set():
                c("submit", shot(seed), limit=10)

    submitter = threading.Thread(target=sweep)
    submitter.start()

    def has_computed():
        s = c.status(first)
        return s and (s["state"] == "done" or s["stage"] == "finishing" or "full" in why(s))

    assert until(has_computed, 600, 1), c.status(first)
    faults = []
    if not until(lambda: (c.status(first) or {}).get("state") == "done", 90):
        status, jobs = c.status(first), c.status()["jobs"]
        assert "full" in why(status), status
        assert not any(job["released"] for job in jobs)
        faults = [
            f"{len(jobs) - 1} shots were taken, and nothing can be removed. 90 s after it had "
            f"computed, job {first} is {status['state']}: {why(status)}"
        ]
    over.set()
    submitter.join()
    taken = len(c.status()["jobs"]) - 1
end(faults, f"the first job ended, and {taken} shots were taken")
