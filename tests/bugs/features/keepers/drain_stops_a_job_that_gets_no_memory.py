"""Bob's job of one block runs on a node that the operator drains. Ana's gradient of hours has taken
the spare memory of the other nodes, and with `save_every = 0` gives none up. Bob's job must move,
or else go on where it is. It must not be stopped for memory that it will not get.

With `control` Ana's job saves as usual."""

import time

from cases.crowd.kit import CONTROL, dense_run, end, user, write
from cases.harness.cluster import cluster
from cases.receipts.kit import dense_gradient

with cluster(4, "256MiB") as c:
    ana, bob = user(c, "ana"), user(c, "bob")
    narrow = write(c.root / "narrow", dense_run([72, 64, 48], [1, 1, 1], 900_000))
    long = dense_gradient([96, 96, 32], [4, 3, 1], 2_000_000)
    if not CONTROL:
        long["resources"] = {"save_every": 0}
    his = c.one("submit", narrow, *bob)["id"]
    [node] = c.until(his, lambda s: s["step"] > 0)["nodes"]
    hers = c.one("submit", write(c.root / "long", long), *ana)["id"]
    c.until(hers, lambda s: s["step"] > 0)
    assert c.one("status", his)["nodes"] == [node]
    c.one("cluster", "drain", node)
    time.sleep(30)
    before = c.one("status", his)
    time.sleep(30)
    after, other = c.one("status", his), c.one("status", hers)
end(
    after["step"] <= before["step"],
    f"from 30 to 60 s after {node} was drained, Bob's job went from step {before['step']} to "
    f"{after['step']}. It is {after['state']} on {after['nodes']} ({after['waits_for']!r}). "
    f"Ana's has done {other['fraction_done']:.1%}",
)
