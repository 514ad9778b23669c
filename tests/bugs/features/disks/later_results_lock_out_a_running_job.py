"""A long job runs, and a sweep of small ones is behind it in its queue. Their results take its
room on the disks, and can't be removed before it ends, so the queue stands for ever. There is no
fault. It saves no steps, so that recovery-4 has no part.
With the word `control`, the sweep is in another queue."""

from cases.bounds.kit import CONTROL, forward, stays_behind
from cases.harness.hosts import lab, until
from cases.known.kit import end

with lab(3, disk_mib=256) as c:
    c.up()
    first = c.submit(
        forward(c.root / "a.json", [128] * 3, 4, steps=1200, resources={"save_every": 0})
    )
    assert until(lambda: c.status(first)["state"] == "running", 20), c.status(first)
    small = forward(c.root / "b.json", [64] * 3, blocks=[1, 1, 1])
    later = [c.submit(small, *["--queue", "/other"] * CONTROL) for _ in range(40)]
    print(c.status(first)["stage"], c.status(first)["beat"], "when the sweep was queued")
    faults = stays_behind(c, first, later, 70)
end(faults, "the first job ended")
