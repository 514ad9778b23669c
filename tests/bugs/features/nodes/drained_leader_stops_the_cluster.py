"""A cluster has `silence_seconds = 60`. The operator drains the leader, as the manual says to do
before a machine is taken out. The leader gives up its role at once, but nobody takes it for a
minute. No command is answered meanwhile. There is no fault.

A cluster of five must serve without any one keeper. With `control`, another keeper is drained."""

import time

from cases.checker.kit import CONTROL, end, nodes

with nodes(5) as c:
    c.set("silence_seconds", 60)
    status = c.up()
    node = next(k for k in status["keepers"] if (k == status["leader"]) != CONTROL)
    c.one("cluster", "drain", node)
    began = answered = time.monotonic()
    longest, gone = 0, None
    while not gone or time.monotonic() < gone + 5:
        assert time.monotonic() < began + 150, c.status()
        if status := c.status():
            longest, answered = max(longest, time.monotonic() - answered), time.monotonic()
            gone = gone or (node not in status["keepers"] and answered)
        time.sleep(0.2)
    while not c.status() and time.monotonic() < began + 150:
        pass
    longest = max(longest, time.monotonic() - answered)
end("checker-6", longest > 30, f"`status` went unanswered for {longest:.0f} s")
