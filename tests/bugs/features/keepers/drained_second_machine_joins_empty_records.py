"""A cluster has grown from one machine to two, and has a saved result. The second is drained, which
can't finish, but costs it its seat. In a power cut the first loses its disk, and boots first with
an empty one. The second has the job's record and its pieces. The result must be served, or `status`
must say that too much is lost, or that the records have forked. `control` drains nothing."""

import shutil
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, begin
from cases.records.keepers import conclude, finish, grow, missing, settle, start, why

with lab(1) as c:
    start(c)
    grow(c, "h1")
    settle(c)
    jobs = [finish(c, 1)]
    if not CONTROL:
        c.one("cluster", "drain", "h1")
    time.sleep(8)
    print(c.status())
    c.kill(*c.nodes)
    shutil.rmtree(c.data("h0"))
    begin(c, "h0")
    time.sleep(6)
    begin(c, "h1")
    time.sleep(15)
    status = until(c.status, 20)
    words = " ".join(status["warnings"]) if status else why(c)
    if "too much is lost" in words or "forked" in words:
        conclude("", "status names the loss")
    wrong = missing(c, jobs)
    conclude(wrong and f"{wrong}, and status warns of: {words or 'nothing'}", "all is served")
