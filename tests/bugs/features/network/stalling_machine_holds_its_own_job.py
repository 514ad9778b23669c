"""A job runs on one node of four, and that machine begins to stall for 96% of the time. The job
must go on, as on an idle node.

With `control` the machine does not stall."""

from cases.core.kit import judge_pace
from cases.harness.cluster import cluster
from cases.recovery.tools import job

with cluster(4) as c:
    path = job(c.root / "job.toml", "gradient", (64, 64, 48), 60000, (1, 1, 1))
    path.write_text(path.read_text().replace("[time]", "[time]\ndense=true"))
    judge_pace(c, c.one("submit", path)["id"], lambda s: s["nodes"][0])
