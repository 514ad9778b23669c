"""An idle machine of four stands for 3 s and runs for 0.3 s, again and again. Its returns count as
false alarms, so the silence limit grows past its stalls, and it stays `up`. Four jobs of one block
then start. None may stay on that machine for a minute at under a third of the others' pace.

With `control` the machine does not stall."""

import time

from cases.harness.hosts import lab, until
from cases.links.kit import said_of, stalling, up_on_quick_disks
from cases.network.net import CONTROL, plain, verdict, watch

with lab(4) as c:
    keepers = up_on_quick_disks(c)["keepers"]
    node = next(n for n in c.nodes if n not in keepers)
    path = plain(c.root / "job.toml", "forward", (48, 32, 32), (1, 1, 1), 3_000_000)
    with stalling(c, node, 3, 0.3):
        until(lambda: CONTROL or "false suspicions" in said_of(c, node), 40)
        time.sleep(4)
        ids = [c.submit(path) for _ in c.nodes]
        first = [watch(c, id, lambda s: s["step"], 30) for id in ids]
        time.sleep(15 if CONTROL else 60)
        last = [watch(c, id, lambda s: s["step"], 30) for id in ids]
        steps = [
            (b["nodes"], b["epoch"], b["step"] - a["step"])
            for a, b in zip(first, last, strict=False)
        ]
        most = max(done for _, _, done in steps)
        verdict(
            not any(node in nodes and done < most / 3 for nodes, _, done in steps),
            f"each job's nodes, epoch and steps: {steps}; {said_of(c, node)}",
        )
