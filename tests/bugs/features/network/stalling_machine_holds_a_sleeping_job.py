"""A job with default settings runs on four nodes, and its front is in the first block. Another
block's machine begins to stall for 96% of the time. It must not hold every step hostage.

With `control` the machine does not stall."""

from cases.core.kit import judge_pace
from cases.harness.cluster import cluster
from cases.recovery.tools import job

with cluster(4) as c:
    path = job(c.root / "job.toml", "gradient", (2048, 64, 16), 36000, (4, 1, 1))
    path.write_text(path.read_text().replace("center=[256.0,", "center=[1.0,"))
    judge_pace(
        c,
        c.one("submit", path)["id"],
        lambda s: max(n for n in s["nodes"] if n not in (s["leader"], s["slowest_node"])),
    )
