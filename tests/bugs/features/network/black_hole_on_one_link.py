"""The silence limit has grown past 3 s, as it does after two false alarms, and by itself from
256 nodes on. Then one link, between two of a job's nodes, loses every packet over 1,500 bytes.
The job fits without either node, and must end. With `control` the limit is its 2 s."""

import signal
import time

from cases.harness.hosts import lab, now, until
from cases.network.net import CONTROL, ENDED, brief, plain, states, up, verdict, watch

with lab(5) as c:
    s = up(c)
    leader, spare = s["leader"], next(n for n in c.nodes if n not in s["keepers"])
    path = plain(
        c.root / "job.toml", kind="forward", shape=(96, 64, 48), blocks=(4, 2, 2), steps=1500
    )
    began, calm = now(), c.result(c.submit(path), limit=90)
    took = now() - began
    for _ in range(0 if CONTROL else 6):
        c.kill(spare, number=signal.SIGSTOP)
        until(lambda: (states(c) or {}).get(spare) == "down", 15, 0.05)
        c.kill(spare, number=signal.SIGCONT)
        if any("false suspicions" in w for w in until(c.whole, 30)["warnings"]):
            break
        time.sleep(3)
    id = c.submit(path)
    s = watch(c, id, lambda s: s["phase"] == "forward" and s["step"], 30)
    a, b = [n for n in s["nodes"] if n != leader][-2:]
    c.cut([a], [b], "meta length > 1500 drop")
    steps, began = [], now()
    while now() < began + 100 + took and s["state"] not in ENDED:
        s = watch(c, id, lambda s: False, 10)
        steps.append(s["step"])
    verdict(
        s["state"] == "done" and c.result(id).get("bits") == calm["bits"],
        f"a job of {took:.0f} s; {a} and {b}; its step every 10 s: {steps}; {brief(s)}; "
        f"{c.status()['warnings']}",
    )
