"""A cluster has grown from one machine to three, and has a saved result. Just after `restore` on
the first, the power fails, and the first loses its disk. It boots first, with an empty one. The two
others have sound copies of the records. The result must be served, or `status` must say that too
much is lost, or that the records have forked. `control` cuts the power 15 s later."""

import shutil
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, back_up, begin, records
from cases.records.keepers import conclude, finish, grow, missing, said, settle, start, why

with lab(1) as c:
    start(c)
    grow(c, "h1", "h2")
    settle(c)
    jobs = [finish(c, 1)]
    reply = records(c, "h0", "restore", back_up(c))
    assert reply["rc"] == 0, said(reply)
    if CONTROL:
        time.sleep(15)
    c.kill(*c.nodes)
    shutil.rmtree(c.data("h0"))
    begin(c, "h0")
    time.sleep(6)
    begin(c, "h1", "h2")
    time.sleep(15)
    status = until(c.status, 20)
    words = " ".join(status["warnings"]) if status else why(c)
    if "too much is lost" in words or "forked" in words:
        conclude("", "status names the loss")
    wrong = missing(c, jobs)
    conclude(wrong and f"{wrong}, and status warns of: {words or 'nothing'}", "all is served")
