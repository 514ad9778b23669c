"""A job fits only with a node that is down, and waits for it. A job in another queue fits the
nodes that are up. "Each queue ... never holds up another", so that one must end."""

import time

from cases.harness.cluster import cluster
from cases.recovery.tools import job, status, verdict, wait

with cluster(4) as c:
    least = c.one("check", job(c.root / "a.toml", shape=(64, 64, 32), steps=100))["least_memory"]
    needs_four = job(
        c.root / "a.toml",
        shape=(64, 64, 32),
        steps=100,
        more=f"[resources]\nmemory_per_node={int(0.35 * least)}\n",
    )
    c.kill("n3")
    while next(n for n in status(c)["nodes"] if n["name"] == "n3")["state"] == "up":
        time.sleep(0.2)
    first = c.one("submit", needs_four, "--queue", "/one")["id"]
    second = c.one("submit", job(c.root / "b.toml", steps=100), "--queue", "/two")["id"]
    s, held = wait(c, second, lambda s: False, 40), status(c, first)
    assert held["state"] == "queued", held
verdict(
    s["state"] == "done",
    f"the second queue's job is {s['state']}, and waits for '{s['waits_for']}'; that one waits "
    f"for '{held['waits_for']}'",
)
