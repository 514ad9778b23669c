"""A job needs all three nodes, and one is down for a while. The later jobs of its queue pass it,
and their results take its room on the disks. They can't be removed before it ends, so the queue
stands for ever. With the word `control`, no node is down."""

from cases.bounds.kit import CONTROL, forward, stays_behind
from cases.harness.hosts import lab, until
from cases.known.kit import end

with lab(3, disk_mib=256) as c:
    c.up()
    large = forward(c.root / "a.json", [128] * 3, 4, resources={"memory_per_node": "174MiB"})
    small = forward(c.root / "b.json", [128] * 3)
    if not CONTROL:
        c.kill("h2")
        assert until(lambda: "down" in str((c.status() or {}).get("nodes")), 30)
    first = c.submit(large)
    assert CONTROL or until(lambda: "too few" in c.status(first)["waits_for"], 10), c.status(first)
    later = [c.submit(small) for _ in range(4)]
    if not CONTROL:
        until(lambda: c.status(later[-1])["state"] == "done", 15)
        c.start("h2")
    faults = stays_behind(c, first, later, 40)
end(faults, "the first job ended")
