"""Under commit 1d86bb1 a cluster grows from one machine
to two, saves a result, and drains the first, so the second is its only keeper. It is upgraded. The
first machine is then replaced by an empty one, which boots before the second. It must give way.
Chance decides, so this is tried five times. `control` boots the second first."""

import shutil
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, NEW, begin, old_program, stop, use
from cases.records.keepers import conclude, finish, grow, missing, settle, start

OLD = old_program("1d86bb1")
with lab(1) as c:
    use(OLD)
    start(c)
    grow(c, "h1")
    settle(c)
    time.sleep(3)
    jobs = [finish(c, 1)]
    c.one("cluster", "drain", "h0")
    assert until(lambda: (c.status() or {}).get("keepers") == ["h1"], 30)
    time.sleep(3)
    stop(c)

    use(NEW)
    begin(c)
    assert not missing(c, jobs), "the upgrade itself failed"
    for attempt in range(1, 6):
        stop(c)
        shutil.rmtree(c.data("h0"))
        for node in ["h1", "h0"] if CONTROL else ["h0", "h1"]:
            begin(c, node)
            time.sleep(4)
        time.sleep(4)
        if wrong := missing(c, jobs):
            conclude(f"at start {attempt}, {wrong}", "")
    conclude("", "the empty machine gave way five times")
