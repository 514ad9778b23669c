"""A script submits three jobs, and only then fetches and removes each. The second waits for the
room of the first's result. The third brings 256 KiB of inputs, and the disks have over 20 MiB left.
Its `submit` must not wait for a removal. But it does, for as long as any job runs in any queue:
here one whose result takes 32 KiB. With the word `control`, that job is not there."""

import time

import numpy as np
from cases.bounds.kit import CONTROL, forward, why
from cases.harness.hosts import lab, until
from cases.known.kit import end

with lab(3, disk_mib=256) as c:
    c.up()
    if not CONTROL:
        long = forward(c.root / "long.json", [16] * 3, steps=10**7, blocks=[1, 1, 1])
        other = c.submit(long, "--queue", "/other")
        assert until(lambda: c.status(other)["state"] == "running", 20), c.status(other)
    large = forward(c.root / "a.json", [128] * 3, 5)
    first = c.submit(large)
    assert until(lambda: (c.status(first) or {}).get("released"), 90), c.status(first)
    time.sleep(17)  # Until the nodes have told of their room.
    second = c.submit(large)
    assert until(lambda: "too full" in why(c.status(second)), 10), c.status(second)
    np.save(c.root / "sigma_l", 0.3 * np.random.default_rng(0).uniform(0.9, 1, [32] * 3))
    tissue = {"sigma_l": "sigma_l.npy", "sigma_t": 0.1}
    small = forward(c.root / "b.json", [32] * 3, blocks=[1, 1, 1], tissue=tissue)
    reply = c("submit", small, limit=45)
    faults = []
    if reply["rc"] != 0:
        assert c.status(other)["state"] == "running", c.status(other)
        elsewhere = c("submit", small, "--queue", "/third", limit=20)["rc"]
        faults = [
            f"`submit` had not ended after 45 s ({reply['err'].strip()}); "
            f"to another queue, it exits with {elsewhere}"
        ]
end(faults, "the third job was taken")
