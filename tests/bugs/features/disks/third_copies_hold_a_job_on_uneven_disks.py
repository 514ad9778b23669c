"""One machine has a large disk, and two have small ones. Two copies of a job's inputs and result
fit, so it is taken. But the inputs have a third copy, whose room is counted too low. The cluster's
only job waits for ever for results to be removed, and there are none. It follows a trial with the
same inputs, which is removed. With the word `control`, there is no trial: the job then starts
before the nodes have told of the third copies, and ends on the same disks."""

import time

import numpy as np
from cases.bounds.kit import CONTROL, forward, why
from cases.harness.hosts import lab, sh, until
from cases.known.kit import end

SHAPE = [128] * 3

with lab(3, disk_mib=256) as c:
    sh("umount", c.disk("h0"))  # It gets the host's disk.
    c.up()
    time.sleep(12)
    tissue = {}
    for seed, (name, value) in enumerate(
        {"sigma_l": 0.3, "sigma_t": 0.1, "tau_in": 0.3, "tau_out": 6}.items()
    ):
        tissue[name] = f"{name}.npy"
        np.save(c.root / name, value * np.random.default_rng(seed).uniform(0.9, 1, SHAPE))
    keys = {"tissue": tissue, "blocks": [4, 2, 2], "resources": {"save_every": 0}}
    if not CONTROL:
        trial = c.submit(forward(c.root / "trial.json", SHAPE, 1, **keys))
        assert until(lambda: c("remove", trial)["rc"] == 0, 60)
        time.sleep(15)
    id = c.submit(forward(c.root / "a.json", SHAPE, 7, **keys))
    faults = []
    if not until(lambda: (c.status(id) or {}).get("released"), 120, 1):
        status = c.status(id)
        assert "full" in why(status), status
        faults = [f"the cluster's only job is {status['state']} after 120 s: {why(status)}"]
    else:
        assert c.result(id)["rc"] == 0
end(faults, "the job ended")
