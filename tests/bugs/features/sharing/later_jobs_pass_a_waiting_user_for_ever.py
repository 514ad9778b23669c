"""Bob keeps a few jobs in his queue, and runs one on each node. Ana, who holds no threads, submits
a job that needs nearly all memory. It must start once the jobs that ran at its submission have
ended, or about then. With `control`, Bob submits nothing after Ana."""

import time

from cases.crowd.kit import CONTROL, dense_run, end, user, write
from cases.harness.cluster import cluster

with cluster(3, "67MiB") as c:
    ana, bob = user(c, "ana"), user(c, "bob")
    medium = write(c.root / "medium", dense_run([64, 64, 32], [2, 1, 1], 72_000))
    wide = write(c.root / "wide", dense_run([138, 128, 60], [3, 4, 1], 200))
    ids = []
    for _ in range(3):
        time.sleep(8 * bool(ids))
        ids.append(c.one("submit", medium, *bob)["id"])
    c.until(ids[-1], lambda s: s["state"] != "queued")
    hers, since = c.one("submit", wide, *ana)["id"], time.time()
    earlier, late, free_at = set(ids), [], None
    while True:
        states = {id: c.one("status", id)["state"] for id in ids}
        status, waited = c.one("status", hers), time.time() - since
        passed = [id for id in ids if id not in earlier and states[id] != "queued"]
        starves = status["state"] == "queued" and len(set(late) & set(passed)) >= 3
        if status["state"] != "queued" or starves:
            break
        assert waited < 900, (states, status)
        if free_at is None and all(states[id] == "done" for id in earlier):
            free_at = waited
        if not CONTROL and sum(state != "done" for state in states.values()) < 4:
            ids.append(c.one("submit", medium, *bob)["id"])
            late += ids[-1:] * (free_at is not None)
        time.sleep(1)
    if starves:
        end(
            True,
            f"after {waited:.0f} s Ana still waits for '{status['waits_for']}'. The jobs before "
            "hers "
            f"had ended after {free_at:.0f} s, and {len(passed)} later ones of Bob's have started",
        )
    c.one("result", hers, "--out", c.root / "hers", *ana)
end(False, f"Ana's job started after {waited:.0f} s, and {len(passed)} later ones passed it")
