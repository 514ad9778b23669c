"""A machine is lost for good in the reverse pass. The job goes on, and `status` shows a later
step as saved. Then one more machine is lost. That step was "on two machines", so the job must go
on from it, or from a later one."""

from cases.harness.cluster import cluster
from cases.recovery.tools import job, now, result, status, verdict, wait


def holders(c, nodes):
    found = {}
    for node in nodes:
        for file in c.data(node).glob("pieces-1/checkpoint-*-state.*"):
            found.setdefault(file.name, []).append(node)
    return found


for attempt in range(3):
    with cluster(6) as c:
        id = c.one(
            "submit",
            job(
                c.root / "job.toml",
                shape=(96, 96, 32),
                steps=3000,
                blocks=(3, 2, 1),
                more="[resources]\nsave_every=128\n",
            ),
        )["id"]
        s = wait(c, id, lambda s: s["saved_phase"] == "reverse", 90)
        assert s["state"] == "running", s
        # No keepers are lost, so the records are never in doubt.
        others = [n for n in c.nodes if n not in status(c)["keepers"]]
        pairs = [
            tuple(sorted(of))
            for of in holders(c, c.nodes).values()
            if len(of) == 2 and set(of) <= set(others)
        ]
        first, second = max(pairs, key=pairs.count) if pairs else others[:2]
        c.kill(first)
        lost_at, before = (
            now(),
            wait(
                c,
                id,
                lambda t, s=s, first=first: t["epoch"] > s["epoch"] or first not in s["nodes"],
                20,
            )["saved_step"],
        )
        s = wait(c, id, lambda t, before=before: (t["saved_step"] or 0) < before, 40)
        single = sum(len(of) == 1 for of in holders(c, set(c.nodes) - {first}).values())
        gap = now() - lost_at
        if not single and attempt < 2:  # A loaded machine may have saved only after the repair.
            continue
        c.kill(second)
        wait(
            c,
            id,
            lambda t, first=first, second=second: all(
                n["state"] != "up" for n in status(c)["nodes"] if n["name"] in (first, second)
            ),
            20,
        )
        for node in first, second:
            c("cluster", "forget", node)  # Or the job would first wait 30 s for them.
        seen = result(c, id, limit=120)
        assert not isinstance(seen, str), seen
        back = [r["cause"] for r in seen["recoveries"] if "piece" in r["cause"]]
    break
verdict(
    not back,
    f"reverse step {s['saved_step']} was shown as saved {gap:.1f} s after the first loss, with "
    f"{single} checkpoints on one machine. "
    f"After the second loss: {back[0] if back else 'it went on from its save'}",
)
