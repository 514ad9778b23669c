"""A long job runs, and a sweep behind it brings an input for each job. Those take its room on the
disks, and can't be removed before it ends. With the word `control`, all share one input."""

import threading

import numpy as np
from cases.bounds.kit import CONTROL, forward, why
from cases.harness.hosts import lab, until
from cases.known.kit import end

SHAPE = [64] * 3

with lab(3, disk_mib=256) as c:
    c.up()
    first = c.submit(
        forward(c.root / "a.json", [128] * 3, 4, steps=1200, resources={"save_every": 0})
    )
    assert until(lambda: c.status(first)["state"] == "running", 20), c.status(first)
    over = threading.Event()

    def sweep():
        for seed in range(60):
            rng = np.random.default_rng(0 if CONTROL else seed)
            np.save(c.root / "sigma_l", 0.3 * rng.uniform(0.9, 1, SHAPE))
            tissue = {"sigma_l": "sigma_l.npy", "sigma_t": 0.1}
            job = forward(c.root / "b.json", SHAPE, blocks=[1, 1, 1], tissue=tissue)
            if over.is_set():
                return
            c("submit", job, "--timeout", 5)

    submitter = threading.Thread(target=sweep)
    submitter.start()
    faults = []
    if not until(lambda: (c.status(first) or {}).get("state") == "done", 120):
        status = c.status(first)
        assert "full" in why(status), status
        faults = [f"after 120 s job {first} is {status['state']}: {why(status)}"]
    over.set()
    submitter.join()
    print(len(c.status()["jobs"]) - 1, "jobs were taken")
end(faults, "the first job ended")
