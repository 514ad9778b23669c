"""One node of four is down, and Ana's first job waits for it. Her second fits the other three, but
needs nearly all their memory. Bob's short jobs overlap. Ana holds no threads, so her second job
must go before his later ones. In the control there is no first job."""

import time

from cases.crowd.kit import CONTROL, dense_run, end, user, write
from cases.harness.cluster import cluster


def submit_bobs(is_over=lambda: False):
    """Returns whether it got halfway."""
    id = c.one("submit", short, *bob)["id"]
    said = c.until(id, lambda s: s["step"] >= 2200 or s["state"] == "done" or is_over())
    return said["state"] != "queued"


with cluster(4, "67MiB") as c:
    ana, bob = user(c, "ana"), user(c, "bob")
    short = write(c.root / "short", dense_run([64, 64, 32], [1, 1, 1], 4000))
    wide = write(c.root / "wide", dense_run([138, 128, 60], [3, 4, 1], 200))
    widest = write(c.root / "widest", dense_run([184, 128, 60], [4, 4, 1], 900_000))
    c.kill("n3")
    time.sleep(10)
    if not CONTROL:
        id = c.one("submit", widest, "--queue", "/first", *ana)["id"]
        c.until(id, lambda s: "nodes" in s["waits_for"])
    submit_bobs()
    hers, since = c.one("submit", wide, "--queue", "/second", *ana)["id"], time.time()
    passed = 0
    while (status := c.one("status", hers))["state"] == "queued" and passed < 15:
        passed += submit_bobs(lambda: c.one("status", hers)["state"] != "queued")
    waited = time.time() - since
end(
    status["state"] == "queued",
    f"after {waited:.0f} s it is {status['state']} ({status['waits_for']!r}), and {passed} later "
    "jobs of Bob's have started",
)
