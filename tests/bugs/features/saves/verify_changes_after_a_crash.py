"""`verify` of a job with a smooth source loses a node in its last evaluations. It must give the
undisturbed figures."""

import json

from cases.harness.cluster import cluster
from cases.recovery.tools import ENDED, all_up, job, restart, verdict, wait

with cluster(4) as c:
    path = job(c.root / "job.toml", steps=1600, stimulus=",pinned=false")
    code, calm = c("verify", path, limit=80)
    assert code == 0, calm
    for id in range(2, 5):  # Again, if the kill came too late.
        running = c.start("verify", path)
        s = wait(c, id, lambda s: s["evaluation"] >= 4 and s["step"] > 0, 60)
        victim = next(n for n in s["nodes"] or c.nodes if n != s["leader"])
        if s["state"] not in ENDED:
            c.kill(victim)
        try:
            out, err = running.communicate(timeout=80)
        finally:
            running.kill()
        if "recover" in err or running.returncode != 0:
            break
        if not c.pids(victim):
            restart(c, victim)
        all_up(c)
    seen = json.loads(out.splitlines()[-1])
    other = [
        f"{a['name']}: {b['left']!r}, not {a['left']!r}"
        for a, b in zip(calm[-1]["checks"], seen.get("checks", []), strict=False)
        if a != b
    ]
verdict(
    running.returncode == 0 and seen == calm[-1],
    f"exit {running.returncode}; {len(other)} tests have other figures. " + "; ".join(other[-1:]),
)
