"""120 commands, as of 40 researchers with three each, fetch a finished job that has a large
record. Nothing fails, so the leader must stay, and a small job must get through. With `control`
the same commands run eight at a time."""

import time
from concurrent.futures import ThreadPoolExecutor

from cases.harness.cluster import cluster, job
from cases.harness.hosts import now
from cases.judge.kit import CONTROL, survey, verdict

with cluster(3) as c:

    def fetch(id, name):
        return (
            c("result", id, "--out", c.root / f"out{name}", limit=max(1, began + 100 - now()))[0]
            == 0
        )

    id, began = c.one("submit", survey(c.root, 450_000))["id"], now()
    assert fetch(id, "first")
    with ThreadPoolExecutor(8 if CONTROL else 120) as pool:
        fetched = pool.map(lambda n: fetch(id, n), range(120))
        time.sleep(5)
        code, lines = c("submit", job(c.root / "small.toml"), limit=95)
        small = (
            f"took {now() - began - 5:.0f} s"
            if code == 0 and fetch(lines[-1]["id"], "small")
            else "never came"
        )
        fetched = sum(fetched)
    deposed = sum(
        (c.data(node).parent / "log").read_text().count("leads no more") for node in c.nodes
    )
    said = (
        f"{deposed} leaders were deposed, {fetched} of 120 downloads ended in "
        f"{now() - began:.0f} s, and a small job {small}"
    )
verdict(deposed >= 3 and said, said)
