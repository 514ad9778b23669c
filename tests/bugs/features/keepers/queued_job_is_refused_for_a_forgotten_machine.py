"""A confirmed job fits only with the cluster's one large machine, and is queued behind its user's
long jobs. That machine is down for longer than `forget_seconds`. The long jobs end, and the machine
returns. The job must have waited for it. With `control`, the long jobs end early. It takes a
quarter of an hour.
With `replace` it takes a minute: the job comes while the machine is drained. The operator forgets
that, and starts an equal one five seconds later. That control starts the new one first."""

import sys
import time

from cases.porters.kit import CONTROL, fleet, job, until, verdict

REPLACE = "replace" in sys.argv
LARGE = """kind = "forward"
grid = { shape = [256, 256, 64], spacing = 0.25 }
time = { dt = 0.03, steps = 20000, dense = true }
tissue = { sigma_l = 0.2, sigma_t = 0.1 }
[[beat]]
stimulus = [{ center = [1, 1, 1], radius = 1.2, duration = 2, amplitude = 0.5 }]
"""

with fleet(3, forget_seconds=600) as c:
    for host in c.nodes:
        c.start(host, memory="64MiB")
    c.start("large", memory="2GiB")
    assert c.calm(), c.said()
    (c.root / "large.toml").write_text(LARGE)
    long = job(c.root / "long", "forward", (64, 64, 32), 9_000_000, (4, 4, 2))
    long.write_text(long.read_text().replace("[time]", "[time]\ndense=true"))
    before = [c.submit(long) for _ in range(0 if REPLACE else 6)]
    if REPLACE:
        c.drain("large")
    id = c.submit(c.root / "large.toml")

    def end_long_jobs():
        while before:
            c.one("cancel", before.pop())

    if REPLACE:
        if CONTROL:
            c.start("new", memory="2GiB")
            assert until(lambda: c.node("new"), 60)
        c.retire("large")
    else:
        c.switch_off("large")
        assert until(lambda: c.node("large").get("state") == "down", 60)
        if CONTROL:
            end_long_jobs()
        until(lambda: c.node("large").get("state") == "left", 800, 5)
    was = c.node("large")["state"]
    end_long_jobs()
    time.sleep(5)
    if not c.alive(back := "new" if REPLACE else "large"):
        c.start(back, memory="2GiB")
    assert until(lambda: c.node(back).get("state") == "up", 60), c.said()
    until(lambda: (s := c.status(id)) and s["state"] != "queued", 30)
    s = c.one("status", id)
    verdict(
        s["state"] == "running", f"the machine was {was}; the job is {s['state']} {s['reason']}"
    )
