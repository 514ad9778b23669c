"""Ana runs a job of an hour. Bob's short job in the queue /wide waits for her memory. His job of a
few milliseconds in the queue /tiny fits beside hers, so it must not wait for either. With
`control`, he submits only the second."""

import time

from cases.crowd.kit import CONTROL, dense_run, end, user, write
from cases.harness.cluster import cluster

with cluster(3, "67MiB") as c:
    ana, bob, cy = (user(c, name) for name in ("ana", "bob", "cy"))
    long = write(c.root / "long", dense_run([96, 64, 32], [3, 1, 1], 9_000_000))
    wide = write(c.root / "wide", dense_run([138, 128, 60], [3, 4, 1], 200))
    tiny = write(c.root / "tiny", dense_run([12, 12, 1], [1, 1, 1], 200))
    hers = c.one("submit", long, *ana)["id"]
    c.until(hers, lambda s: s["step"] > 0)
    if not CONTROL:
        id = c.one("submit", wide, "--queue", "/wide", *bob)["id"]
        c.until(id, lambda s: "memory" in s["waits_for"])
    began, his = time.time(), c.one("submit", tiny, "--queue", "/tiny", *bob)["id"]
    c.until(c.one("submit", tiny, *cy)["id"], lambda s: s["released"])
    other = time.time() - began
    status = c.until(his, lambda s: s["released"] or time.time() - began > 45 + other)
    waited = time.time() - began
    assert c.one("status", hers)["state"] == "running"
end(
    not status["released"],
    f"after {waited:.0f} s Bob's tiny job is {status['state']} ({status['waits_for']!r}). The same "
    f"job of Cy's, submitted later, was released after {other:.1f} s",
)
