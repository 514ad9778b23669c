"""Three machines of 0.2.0 get snapshots, and a backup is then restored. All three go back to their
snapshots, are upgraded, and save a job. After a power cut, h0 has the disk of that restore again.
The other two are sound, so the job must stay. With `control`, h0 keeps its disk."""

import shutil
import sys
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, NEW, back_up, begin, old_program, records, stop, use
from cases.records.keepers import conclude, finish, missing, settle, snapshot, start, why

OLD = old_program("1d86bb1")
with lab(3) as c:
    use(OLD)
    start(c)
    backup = back_up(c)
    for node in c.nodes:
        snapshot(c, node)
    for _ in range(2):
        assert records(c, "h0", "restore", backup)["rc"] == 0
        settle(c)
    stop(c)
    for node in c.nodes:
        c.data(node).rename(c.disk(node) / "restored")
        (c.root / f"{node}.snapshot").rename(c.data(node))

    use(NEW)
    start(c)
    jobs = [finish(c, 1)]
    c.kill(*c.nodes)
    swapped = [] if CONTROL else ["h0", "h1"] if "two" in sys.argv else ["h0"]
    for node in swapped:
        shutil.rmtree(c.data(node))
        (c.disk(node) / "restored").rename(c.data(node))
    begin(c)
    time.sleep(20)
    if len(swapped) == 2:
        words = str(until(c.status, 60) or why(c))
        conclude("have forked" not in words and missing(c, jobs), "the job is not given up")
    conclude(
        missing(c, jobs) if until(c.status, 60) else f"nothing is served: {why(c)}",
        "the job is there",
    )
