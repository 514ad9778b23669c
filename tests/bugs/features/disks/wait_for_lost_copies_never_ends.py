"""Three machines of six go for good, with both copies of a checkpoint. "The job waits for 30 s
... and then goes further back." Another node of the job restarts every 20 s. Within 130 s the
job must be computing again, and show another saved step. With the argument `control` no node
restarts."""

import signal
import sys
import time

from cases.harness.cluster import cluster
from cases.recovery.tools import job, now, restart, status, verdict, wait

with cluster(6) as c:
    path = job(
        c.root / "job.toml",
        shape=(96, 96, 32),
        steps=6000,
        blocks=(3, 2, 1),
        more="[resources]\nsave_every=128\n",
    )
    path.write_text(path.read_text().replace("dt=0.03", "dt=0.03\ndense=true"))
    id = c.one("submit", path)["id"]
    s = wait(c, id, lambda s: (s["saved_step"] or 0) > 1200, 60)
    others = [n for n in c.nodes if n not in status(c)["keepers"]]
    c.kill(*others, number=signal.SIGSTOP)
    time.sleep(0.3)
    holders = {}
    for node in c.nodes:
        for file in c.data(node).glob("pieces-1/checkpoint-*-chunk.*"):
            holders.setdefault(file.name, set()).add(node)
    pairs = [of for of in holders.values() if len(of) == 2 and of <= set(others)]
    c.kill(*others)
    assert pairs, "no piece had both copies on nodes that are no keepers"
    first = wait(c, id, lambda t: t["epoch"] > s["epoch"] and t["note"], 20)
    start, restarts = now(), 0

    def goes_on(s):
        return s["state"] == "done" or s["saved_step"] not in (None, first["saved_step"])

    while not goes_on(s := wait(c, id, goes_on, 20)) and now() - start < 130:
        if sys.argv[1:] != ["control"]:
            restarts += 1
            c.kill(
                node := next(
                    n for n in s["nodes"] + c.nodes if n != s["leader"] and n not in others
                )
            )
            restart(c, node)
verdict(
    goes_on(s),
    f"after {now() - start:.0f} s and {restarts} restarts the job is {s['state']} at "
    f"{s['phase']} step {s['step']}. {s['note']}",
)
