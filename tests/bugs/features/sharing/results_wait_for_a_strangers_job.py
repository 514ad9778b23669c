"""`adhex results` must list a researcher's released job while somebody else's job runs in a
queue that she cannot even see."""

import adhex
from cases.access.lab import user, verdict
from cases.harness.cluster import cluster, job

with cluster(3) as c:
    ana, ben = user(c, "ana"), user(c, "ben")
    long = c.one("submit", job(c.root / "long.toml", steps=10_000_000), *ben)["id"]
    id = c.one("submit", job(c.root / "short.toml"), *ana)["id"]
    c.one("result", id, "--out", c.root / "result", *ana)
    code, lines = c("results", *ana)
    note = c.stderr.strip()
    in_python = adhex.Cluster(ana[1]).results()
    assert c.one("status", long, *ben)["state"] in ("queued", "running")
listed = [line["id"] for line in lines], [line["id"] for line in in_python]
verdict(
    "results_wait_for_a_strangers_job",
    listed != ([id], [id])
    and f"Ana has downloaded job {id}, but `results` lists {listed[0]} with exit code {code}, "
    f"and Python {listed[1]}: {note}",
    "her job is listed",
)
