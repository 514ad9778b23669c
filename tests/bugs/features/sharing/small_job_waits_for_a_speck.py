"""On a cluster of one machine, a long gradient with a speck of tissue has most of the memory. A
job of a few core-seconds needs some of it, and "a job of up to 30 core-seconds does not wait for a
large one". With `control` there is no speck."""

import sys

from cases.recovery.tools import job, now, verdict, wait
from cases.stages.kit import cluster_of, slab

LIMIT = 60

with cluster_of(1, threads=2) as c:
    c.kill("n0")
    c.one("cluster", "up", "--dir", c.dir, "--threads", 2, "--memory", "512MiB")
    large = c.one("submit", slab(c, "gradient", 600_000, "control" not in sys.argv))["id"]
    wait(c, large, lambda s: s["step"] > 0, 60)
    path = job(c.root / "small.toml", "forward", (128, 96, 64), 40, (1, 1, 1))
    text = path.read_text().replace("observed=10.0\noffset=0\n", "")
    path.write_text(text.replace('"coarse-grid","unreached-tissue"', '"all"'))
    start = now()
    small = wait(c, c.one("submit", path, "--queue", "small")["id"], lambda s: False, LIMIT)
    waited, other = now() - start, c.one("status", large)
verdict(
    small["state"] == "done",
    f"after {waited:.0f} s the small job is {small['state']} ({small['note']}); the large one is "
    f"in epoch {other['epoch']}, at {other['phase']} step {other['step']}, and has done "
    f"{other['fraction_done']:.0%}",
)
