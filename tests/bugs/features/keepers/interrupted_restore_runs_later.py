"""`restore` is typed on a keeper whose node has stalled. Nothing happens, so the operator ends
it with Ctrl-C. The cluster goes on, and 20 s later confirms a job. Then the node wakes. The job
must be kept. `control` lets the command give up by itself."""

import signal
import time

from cases.harness.hosts import lab
from cases.operator.ops import CONTROL, back_up
from cases.records.keepers import conclude, finish, missing, settle, start

with lab(3) as c:
    start(c)
    finish(c, 1)
    backup = back_up(c)
    status = settle(c)
    node = next(node for node in status["keepers"] if node != status["leader"])
    c.kill(node, number=signal.SIGSTOP)
    command = c.spawn("records", "restore", backup, "--data", c.data(node), at=node)
    if not CONTROL:
        time.sleep(3)
        command.send_signal(signal.SIGINT)
    command.communicate(timeout=60)
    assert command.returncode != 0
    time.sleep(20)
    jobs = [finish(c, 2)]
    c.kill(node, number=signal.SIGCONT)
    time.sleep(8)
    settle(c)
    conclude(missing(c, jobs), "the order ended with its command")
