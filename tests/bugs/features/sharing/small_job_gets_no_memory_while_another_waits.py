"""Ana's gradient of hours needs a seventh of the cluster's memory, and has taken nine tenths. Cy's
job of under a core-second needs a fifth. Ana's job gives that up within seconds, as "a job of up to
30 core-seconds does not wait for a large one". It must also do so while a job of Bob's, which needs
nearly all the memory, waits for its turn. With `control` Bob submits nothing."""

from cases.crowd.kit import CONTROL, dense_run, end, user, write
from cases.harness.cluster import cluster
from cases.receipts.kit import dense_gradient, wait_for_release

with cluster(3, "256MiB") as c:
    ana, bob, cy = (user(c, name) for name in ("ana", "bob", "cy"))
    long = write(c.root / "long", dense_gradient([96, 64, 32], [3, 2, 1], 2_000_000))
    wide = write(c.root / "wide", dense_run([192, 192, 68], [3, 2, 2], 2_000_000))
    small = write(c.root / "small", dense_run([96, 96, 48], [3, 2, 1], 200))
    hers = c.one("submit", long, *ana)["id"]
    c.until(hers, lambda s: s["step"] > 0)
    if not CONTROL:
        c.until(c.one("submit", wide, *bob)["id"], lambda s: "other jobs hold" in s["waits_for"])
    status, waited = wait_for_release(c, c.one("submit", small, *cy)["id"], 75)
    other = c.one("status", hers)
    assert other["state"] == "running"
end(
    not status["released"],
    f"after {waited:.0f} s Cy's small job is {status['state']} ({status['waits_for']!r}). Ana's "
    f"has done {other['fraction_done']:.1%}, with {[r['cause'] for r in other['recoveries']]}",
)
