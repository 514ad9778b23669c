"""Two copies of a job's inputs and result fit on the empty disks, so it is taken. But the inputs
get a third copy, which never makes way. The job waits for ever for results to be removed, and there
are none. It follows a trial with the same inputs, which is removed.
With the word `control`, its inputs are one array four times."""

import time

import numpy as np
from cases.bounds.kit import CONTROL, forward, why
from cases.harness.hosts import lab, until
from cases.known.kit import end

SHAPE = [128] * 3

with lab(3, disk_mib=256) as c:
    c.up()
    tissue = {}
    for seed, (name, value) in enumerate(
        {"sigma_l": 0.3, "sigma_t": 0.1, "tau_in": 0.3, "tau_out": 6}.items()
    ):
        tissue[name] = value if CONTROL and seed else f"{name}.npy"
        np.save(c.root / name, value * np.random.default_rng(seed).uniform(0.9, 1, SHAPE))
    trial = c.submit(forward(c.root / "trial.json", SHAPE, 1, tissue=tissue))
    assert until(lambda: c("remove", trial)["rc"] == 0, 60)
    time.sleep(15)
    reply = c("submit", forward(c.root / "a.json", SHAPE, 4, tissue=tissue))
    faults = []
    if "does not fit on the disks" not in str(reply):
        assert reply["rc"] == 0, reply
        id = reply["out"][-1]["id"]
        if not until(lambda: (c.status(id) or {}).get("released"), 40):
            status = c.status(id)
            assert "full" in why(status), status
            faults = [f"the cluster's only job is {status['state']} after 40 s: {why(status)}"]
end(faults, "the job ended")
