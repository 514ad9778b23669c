"""All machines that hold one input of Ana's gradient are down, so it waits. "A queue never holds up
another queue", so Bob's gradient must run on the idle rest. With `control` she has cancelled it."""

import time

import numpy as np
from cases.crowd.kit import CONTROL, end, user, write
from cases.harness.cluster import cluster
from cases.receipts.kit import dense_gradient, wait_for_release

SHAPE = [64, 64, 32]


def holders():
    """Of each piece of an input."""
    found = {}
    for node in c.nodes:
        for file in c.data(node).glob("pieces-1/input-*"):
            found.setdefault(file.name, set()).add(node)
    return found.values()


with cluster(7, "40MiB") as c:
    ana, bob = user(c, "ana"), user(c, "bob")
    path = write(c.root / "first", dense_gradient([64, 64, 48], [4, 3, 1], 300_000))
    c.until(first := c.one("submit", path, *ana)["id"], lambda s: s["step"])
    job = dense_gradient(SHAPE, [4, 3, 1], 300_000) | {"resources": {"save_every": 0}}
    job["tissue"]["sigma_l"] = np.random.default_rng(1).uniform(0.25, 0.3, SHAPE)
    hers = c.one("submit", write(c.root / "hers", job), *ana)["id"]
    time.sleep(10)
    assert c.one("status", hers)["state"] == "queued"
    keepers = set(c.one("status")["keepers"])
    down = min((nodes for nodes in holders() if len(nodes & keepers) < 2), key=len)
    c.kill(*down)
    c.one("cancel", first)
    time.sleep(20)
    assert any(nodes <= down for nodes in holders()), "a copy was made in time"
    if CONTROL:
        c.one("cancel", hers)
    path = write(c.root / "his", dense_gradient(SHAPE, [4, 3, 1], 400))
    status, waited = wait_for_release(c, c.one("submit", path, *bob)["id"], 120)
    other, nodes = c.one("status", hers), c.one("status")["nodes"]
end(
    not status["released"],
    f"{sorted(down)} are down. After {waited:.0f} s Bob's job is {status['state']} "
    f"({status['waits_for']!r}). Ana's is {other['state']} at step {other['step']}, and the "
    f"nodes have reserved {[n['reserved_memory'] >> 20 for n in nodes]} of 40 MiB",
)
