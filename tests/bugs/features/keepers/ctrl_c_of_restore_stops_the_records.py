"""Three machines serve while one is off. The operator starts `records restore`, which waits 5 s
for that one, and ends it with Ctrl-C just as the node gives up its etcd member. The order must be
carried through or change nothing, so the cluster must serve. `control` sends Ctrl-C in the wait."""

import signal
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, back_up
from cases.records.keepers import conclude, finish, missing, start, why

with lab(3) as c:
    start(c)
    jobs = [finish(c, 1)]
    backup = back_up(c)
    c.kill("h2")
    time.sleep(5)
    assert until(c.status, 30), "two of three do not serve"
    logged = len(c.log("h0"))
    command = c.spawn("records", "restore", backup, "--data", c.data("h0"), at="h0")
    if CONTROL:
        time.sleep(2)
    else:
        assert until(lambda: "given up" in c.log("h0")[logged:], 30, pause=0.02)
    command.send_signal(signal.SIGINT)
    command.communicate()
    time.sleep(8)
    if not until(c.status, 45):
        conclude(f"nothing is served 53 s after Ctrl-C: {why(c)}", "")
    conclude(missing(c, jobs), "the cluster serves")
