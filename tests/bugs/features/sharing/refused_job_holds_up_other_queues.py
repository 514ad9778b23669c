"""Ana's gradient of some seconds loses all copies of an input, so it shows as `refused` and holds
its own queue, as the manual says. "A queue never holds up another queue", so Bob's gradient must
run on the idle cluster. With `control` her input is not lost."""

import numpy as np
from cases.crowd.kit import CONTROL, end, user, write
from cases.harness.cluster import cluster
from cases.receipts.kit import dense_gradient, wait_for_release

SHAPE = [64, 64, 32]

with cluster(3, "128MiB") as c:
    ana, bob = user(c, "ana"), user(c, "bob")
    job = dense_gradient(SHAPE, [3, 2, 1], 3000)
    job["tissue"]["sigma_l"] = np.random.default_rng(1).uniform(0.25, 0.3, SHAPE)
    hers = c.one("submit", write(c.root / "hers", job), *ana)["id"]
    c.kill(*c.nodes)
    inputs = [file for node in c.nodes for file in c.data(node).glob("pieces-1/input-*")]
    for file in inputs:
        if file.name == inputs[0].name and not CONTROL:
            file.unlink()
    c.up()
    c.until(hers, lambda s: s["state"] == "refused" or CONTROL)
    path = write(c.root / "his", dense_gradient(SHAPE, [3, 2, 1], 400))
    status, waited = wait_for_release(c, c.one("submit", path, *bob)["id"], 300 if CONTROL else 90)
    other, nodes = c.one("status", hers), c.one("status")["nodes"]
end(
    not status["released"],
    f"after {waited:.0f} s Bob's job is {status['state']} ({status['waits_for']!r}, to start in "
    f"{status['expected_start']} s). Ana's is {other['state']}, and the nodes have reserved "
    f"{[n['reserved_memory'] >> 20 for n in nodes]} of 128 MiB",
)
