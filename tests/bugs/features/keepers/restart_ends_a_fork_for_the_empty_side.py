"""A cluster has grown from one machine to three, was once restored, and has since saved a result.
The first two lose their disks, and save a job before the third boots, so `status` warns of a fork.
The two are then restarted, and no order is given. The third has the only records of the result, so
it must still stay apart. `control` has no restore in the cluster's past."""

import shutil
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, back_up, begin, records, stop
from cases.records.keepers import conclude, finish, grow, missing, said, settle, start, why


def words(c):
    status = until(c.status, 20)
    return " ".join(status["warnings"]) if status else why(c)


with lab(1) as c:
    start(c)
    grow(c, "h1", "h2")
    settle(c)
    if not CONTROL:
        reply = records(c, "h0", "restore", back_up(c))
        assert reply["rc"] == 0, said(reply)
        settle(c)
    jobs = [finish(c, 1)]
    time.sleep(3)
    c.kill(*c.nodes)
    for node in ["h0", "h1"]:
        shutil.rmtree(c.data(node))
    for node in ["h0", "h1"]:
        begin(c, node)
        time.sleep(5)
    settle(c, ["h0", "h1"])
    finish(c, 2)
    begin(c, "h2")
    assert until(lambda: "forked" in words(c), 20), words(c)
    stop(c, "h0", "h1")
    begin(c, "h0", "h1")
    time.sleep(20)
    warned = words(c)
    if "too much is lost" in warned or "forked" in warned:
        conclude("", "status still names the loss")
    wrong = missing(c, jobs)
    conclude(wrong and f"{wrong}, and status warns of: {warned or 'nothing'}", "all is served")
