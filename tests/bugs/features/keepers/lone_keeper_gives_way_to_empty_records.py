"""A cluster has grown from one machine to two, and has a saved result. The first is lost, and
`accept-loss` on the second brings the result back. While the second is off, the first is replaced
and a third is added, both with empty disks. The second returns with its disk sound. The result
must be served, or `status` must warn of a fork. `control` boots the second first."""

import shutil
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, records, stop
from cases.records.keepers import conclude, finish, grow, missing, settle, start, why

with lab(1) as c:
    start(c)
    grow(c, "h1")
    settle(c)
    jobs = [finish(c, 1)]
    c.kill("h0")
    shutil.rmtree(c.data("h0"))
    time.sleep(5)
    assert until(lambda: records(c, "h1", "accept-loss")["rc"] == 0, 30), why(c)
    time.sleep(5)
    stop(c, "h1")
    if CONTROL:
        c.start("h1")
        time.sleep(5)
    c.start("h0")
    grow(c, "h2")
    time.sleep(10)
    if not CONTROL:
        c.start("h1")
    time.sleep(15)
    status = until(c.status, 20)
    words = " ".join(status["warnings"]) if status else why(c)
    if "too much is lost" in words or "forked" in words:
        conclude("", "status names the loss")
    wrong = missing(c, jobs)
    conclude(wrong and f"{wrong}, and status warns of: {words or 'nothing'}", "all is served")
