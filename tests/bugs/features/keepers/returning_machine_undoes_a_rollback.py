"""One machine of 0.2.0 is backed up and upgraded, and h1 is added. The operator goes back as
operating.md says, and leaves h1 off, since the old cluster never had it. A job is done, and the
cluster is upgraded again. Then h1 is started again. `restore` has replaced its records, so the job
must stay. With `saved`, another machine joins after going back, so the job is saved on two; at the
upgrade it starts last. With `control`, h1 runs the old program for a moment before the upgrade."""

import sys
import time

from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, NEW, back_up, begin, old_program, records, stop, use
from cases.records.keepers import conclude, grow, missing, said, settle, start, why

OLD, SAVED = old_program("1d86bb1"), "saved" in sys.argv
with lab(1) as c:
    use(OLD)
    start(c)
    backup = back_up(c)
    stop(c)
    use(NEW)
    start(c)
    grow(c, "h1")
    assert until(lambda: len((c.status() or {}).get("keepers", [])) == 2, 90)
    settle(c)
    stop(c)

    use(OLD)
    begin(c, "h0")
    time.sleep(8)
    reply = records(c, "h0", "restore", backup)
    assert reply["rc"] == 0, said(reply)
    c.nodes.remove("h1")
    if SAVED:
        grow(c, "h2")
    if CONTROL:
        begin(c, "h1")
        settle(c, ["h1"])
        time.sleep(5)
    settle(c)
    id = c.submit(job(c.root / "job"))
    result = c.result(id)
    assert result["rc"] == 0 and (result["saved"] or not SAVED), result
    jobs = [(id, result["bits"])]
    stop(c, *[h for h in c.running if c.alive(h)])

    use(NEW)
    begin(c, "h0")
    assert until(lambda: c.status(id), 90)
    begin(c, "h1")
    time.sleep(15)
    if SAVED:
        begin(c, "h2")
    time.sleep(15)
    status = until(c.status, 60)
    words = status["warnings"] if status else why(c)
    wrong = missing(c, jobs)
    conclude(wrong and f"{wrong}; saved was {result['saved']}; status: {words}", "the job is kept")
