"""Forty researchers have one job each, which needs 11 nodes. A rack with 6 of the 16 is away,
and comes back. The jobs must start, under one new leader at most, so a lease that grows until
the planning fits in it is not enough. With `control` there are two researchers."""

from cases.harness.cluster import cluster
from cases.scale.lab import CONTROL, count, logged, sheet, until, users, verdict

NAME = "many_jobs_start_at_once"
with cluster(16, "4GiB") as c:
    files = users(c, 2 if CONTROL else 40)
    c.kill(*c.nodes[10:])
    assert until(lambda: count(c, "nodes", "down") == 6, 60)
    least = c.one("check", sheet(c.root / "job.toml"))["least_memory"]
    job = sheet(c.root / "job.toml", f"[resources]\nmemory_per_node={least * 99 // 1000}\n")
    for process in [c.start("submit", job, "--cluster", file) for file in files]:
        assert process.wait(100) == 0
    leaders = logged(c, "leads in term")
    c.up(limit=15)
    started = until(lambda: count(c, "jobs", "running"), 50)
    leaders, again = logged(c, "leads in term") - leaders, None
    if not started:
        c.kill(*c.nodes)
        c.up(limit=15)
        again = until(lambda: count(c, "jobs", "running"), 40)
if not started:
    verdict(
        NAME,
        f"no job started in 50 s, under {leaders} leaders. After a restart of all nodes, "
        f"{again or 'none'} did",
        "",
    )
figures = f"{started} jobs run, after {leaders} changes of leader"
verdict(NAME, leaders > 1 and figures, figures)
