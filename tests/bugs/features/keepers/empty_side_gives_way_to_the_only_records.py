"""A cluster has grown from one machine to three, was once restored, and has since saved a result.
The first two lose their disks, boot before the third, and save nothing. So they must give way, and
name the loss, also after a restart. `accept-loss` where `status` says must then bring the result
back. `control` has no restore in the cluster's past."""

import shutil
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, back_up, begin, records, stop
from cases.records.keepers import conclude, finish, grow, missing, settle, start, why


def expect_the_loss_to_be_named(c):
    if not until(lambda: "too much is lost" in (words := why(c)) and "on h2" in words, 60):
        conclude(f"the loss is not named: {c.status() or why(c)}", "")


with lab(1) as c:
    start(c)
    grow(c, "h1", "h2")
    settle(c)
    if not CONTROL:
        assert records(c, "h0", "restore", back_up(c))["rc"] == 0
        settle(c)
    jobs = [finish(c, 1)]
    time.sleep(3)
    c.kill(*c.nodes)
    for node in ["h0", "h1"]:
        shutil.rmtree(c.data(node))
    for node in c.nodes:
        begin(c, node)
        time.sleep(5)
    expect_the_loss_to_be_named(c)
    stop(c, "h0", "h1")
    begin(c, "h0", "h1")
    expect_the_loss_to_be_named(c)
    assert records(c, "h2", "accept-loss")["rc"] == 0
    settle(c)
    conclude(missing(c, jobs), "the result is back")
