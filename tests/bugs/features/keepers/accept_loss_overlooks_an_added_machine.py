"""A cluster has grown from one machine to two, and has a saved result. The second is drained, which
can't finish, but costs it its seat. The first then loses its disk, and is started with an empty
one. The second is up all along, with the job's record and its pieces. The operator runs
`accept-loss` on the node that `status` names. `control` runs it on the second."""

import re
import shutil
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, records
from cases.records.keepers import conclude, finish, grow, missing, said, settle, start, why

with lab(1) as c:
    start(c)
    grow(c, "h1")
    settle(c)
    jobs = [finish(c, 1)]
    c.one("cluster", "drain", "h1")
    time.sleep(10)
    c.kill("h0")
    shutil.rmtree(c.data("h0"))
    time.sleep(5)
    c.start("h0")
    time.sleep(10)
    node = "no node"
    if not c.status():
        named = re.search(r"`adhex records restore` on (h\d)", why(c))
        assert named, "status names no node"
        node = "h1" if CONTROL else named[1]
        reply = records(c, node, "accept-loss")
        assert reply["rc"] == 0, said(reply)
        assert until(c.status, 30), why(c)
    wrong = missing(c, jobs)
    conclude(wrong and f"after `accept-loss` on {node}, {wrong}", "the result is served")
