"""A cluster has grown from one machine to three, and has two saved results. In a power cut the
first two lose their disks, and are started with empty ones; the third boots last. That is more
than the table allows, so `status` must say that too much is lost, or that the records have forked.
It must not serve empty records without a word. `control` loses only the first disk."""

import shutil
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, begin
from cases.records.keepers import conclude, finish, grow, missing, settle, start, why

with lab(1) as c:
    start(c)
    grow(c, "h1", "h2")
    settle(c)
    jobs = [finish(c, seed) for seed in (1, 2)]
    time.sleep(5)
    c.kill(*c.nodes)
    for node in ["h0"] if CONTROL else ["h0", "h1"]:
        shutil.rmtree(c.data(node))
    for node in c.nodes:
        begin(c, node)
        time.sleep(5)
    time.sleep(10)
    status = until(c.status, 20)
    words = " ".join(status["warnings"]) if status else why(c)
    if "too much is lost" in words or "forked" in words:
        conclude("", "status names the loss")
    wrong = missing(c, jobs)
    conclude(wrong and f"{wrong}, and status warns of: {words or 'nothing'}", "all is served")
