"""Ana's gradient of hours has `save_every = 0`. It needs a seventh of the cluster's memory, and
takes nine tenths. Cy's job of under a core-second needs a fifth, and "a job of up to 30
core-seconds does not wait for a large one". With `control` her job saves as usual."""

from cases.crowd.kit import CONTROL, dense_run, end, user, write
from cases.harness.cluster import cluster
from cases.receipts.kit import dense_gradient, wait_for_release

with cluster(3, "256MiB") as c:
    ana, cy = user(c, "ana"), user(c, "cy")
    job = dense_gradient([96, 64, 32], [3, 2, 1], 2_000_000)
    if not CONTROL:
        job["resources"] = {"save_every": 0}
    small = write(c.root / "small", dense_run([96, 96, 48], [3, 2, 1], 200))
    hers = c.one("submit", write(c.root / "long", job), *ana)["id"]
    c.until(hers, lambda s: s["step"] > 0)
    status, waited = wait_for_release(c, c.one("submit", small, *cy)["id"], 75)
    other = c.one("status", hers)
    assert other["state"] == "running"
end(
    not status["released"],
    f"after {waited:.0f} s Cy's small job is {status['state']} ({status['waits_for']!r}). Ana's "
    f"has done {other['fraction_done']:.1%}",
)
