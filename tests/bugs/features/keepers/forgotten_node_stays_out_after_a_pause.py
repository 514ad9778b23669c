"""One node is cut off and another is paused, for longer than `forget_seconds`, so both are
forgotten. When the faults end, both must return to use by themselves. With `control`, the faults
last a minute. It takes a quarter of an hour, and may pass by chance."""

import signal
import time

from cases.porters.kit import CONTROL, fleet, job, until, verdict

AWAY = "cut", "paused"

with fleet(forget_seconds=600) as c:

    def both_are(state):
        return all(c.node(host).get("state") == state for host in AWAY)

    for host in [*c.nodes, *AWAY]:
        c.start(host)
    assert c.calm(), c.said()
    assert c.result(c.submit(job(c.root / "job")))["rc"] == 0
    time.sleep(10)  # For the third copies.
    c.on("cut", "ip", "link", "set", "st0", "down")
    c.kill("paused", number=signal.SIGSTOP)
    time.sleep(60)
    assert until(lambda: both_are("down" if CONTROL else "left"), 900, 5), c.said()
    c.on("cut", "ip", "link", "set", "st0", "up")
    c.kill("paused", number=signal.SIGCONT)
    verdict(until(lambda: both_are("up"), 120, 2), c.said())
