"""Five machines, and nothing is lost: all three keepers serve. `accept-loss` is typed on a node
that is no keeper, while that node stalls for 4 s. It must be refused, as it is at any other
time. `control` leaves out the stall."""

import signal
import time

from cases.harness.hosts import lab
from cases.operator.ops import CONTROL, wrong_ones
from cases.records.keepers import conclude, finish, settle, start

with lab(5) as c:
    start(c)
    jobs = [finish(c, seed) for seed in (1, 2)]
    keepers = settle(c)["keepers"]
    node = next(node for node in c.nodes if node not in keepers)
    tries = 0
    while tries < 5:
        tries += 1
        if not CONTROL:
            c.kill(node, number=signal.SIGSTOP)
        command = c.spawn("records", "accept-loss", "--data", c.data(node), at=node)
        time.sleep(4)
        c.kill(node, number=signal.SIGCONT)
        command.communicate(timeout=60)
        time.sleep(3)
        settle(c)
        if command.returncode == 0:
            break
    wrong = wrong_ones(c, jobs)
    conclude(
        wrong and f"try {tries} was accepted while all keepers served; {wrong[0]}",
        "the jobs are kept",
    )
