"""Three machines. A `restore` is given on h0, which drops off the network as it founds, and is
switched off. `accept-loss` on h1 goes on without it, and a result is saved. In a power cut h1 and
its new fellow h3 lose their folders `records`, and h0 is switched on again. h2 has the only copy,
and no order has been given since. The result must be served, or `status` must name the loss or a
fork. With `control` h0 is switched off without a restore."""

import shutil
import time

from cases.harness.hosts import lab, until
from cases.lines.unheard import lose_while_restoring
from cases.operator.ops import CONTROL, back_up, begin, records
from cases.records.keepers import conclude, finish, grow, missing, settle, start, why

with lab(3) as c:
    start(c)
    backup = back_up(c)
    if CONTROL:
        c.kill("h0", "h1")
        begin(c, "h1")
    else:
        lose_while_restoring(c, "h0", backup)

    def accepted():
        return any(records(c, host, "accept-loss")["rc"] == 0 for host in ("h1", "h2"))

    assert until(accepted, 60), why(c)
    grow(c, "h3")
    settle(c, ["h1", "h2", "h3"])
    jobs = [finish(c, 1)]
    time.sleep(3)
    c.kill("h1", "h2", "h3")
    for node in ["h1", "h3"]:
        shutil.rmtree(c.data(node) / "records")
    begin(c, "h1", "h2", "h3")
    assert until(lambda: "too much is lost" in why(c), 40), why(c)
    begin(c, "h0")
    time.sleep(20)
    status = until(c.status, 20)
    words = " ".join(status["warnings"]) if status else why(c)
    if "too much is lost" in words or "forked" in words:
        conclude("", "status names the loss")
    wrong = missing(c, jobs)
    conclude(wrong and f"{wrong}, and status warns of: {words or 'nothing'}", "all is served")
