"""Sixteen machines lose power. As they start again, the disk of one of the five keepers hangs. Four
of five must go on by themselves after a minute. With `control`, that keeper stays off instead."""

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL
from cases.records.keepers import conclude, finish, missing, start, why

with lab(16, disk_mib=400) as c:
    sick = start(c)["keepers"][-1]
    jobs = [finish(c, 1)]
    c.kill(*c.nodes)
    if not CONTROL:
        c.start(sick)
        assert until(lambda: len(c.pids(sick)) > 1, 20, 0.002)  # It has begun to read its records.
        c.freeze(sick)
    for node in set(c.nodes) - {sick}:
        c.start(node)
    if not until(c.status, 200):
        conclude(f"nothing is served after 200 s: {why(c)}", "")
    conclude(missing(c, jobs, 60), "it has restarted")
