"""A cluster of 0.2.0 with the one machine h0 is backed up, and gets h1. At the upgrade h0 lacks its
`records`, so the operator restores the backup. Then the operator goes back as operating.md says,
with h1 off and a new h2. A job is saved, and the cluster is upgraded again: h0, h1, h2 in turn. The
job must stay. With `control` h0 keeps its records at the first upgrade."""

import time

from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, NEW, back_up, begin, old_program, records, stop, use
from cases.records.keepers import conclude, grow, missing, said, settle, start, why

OLD = old_program("1d86bb1")
with lab(1) as c:
    use(OLD)
    start(c)
    backup = back_up(c)
    grow(c, "h1")
    settle(c)
    stop(c)
    use(NEW)
    if not CONTROL:
        (c.data("h0") / "records").rename(c.root / "records")
    begin(c, "h1", "h0")
    time.sleep(6)
    reply = records(c, "h0", "restore", backup)
    assert reply["rc"] == 0, said(reply)
    assert until(lambda: len((c.status() or {}).get("keepers", [])) == 2, 60)
    time.sleep(3)
    stop(c)

    use(OLD)
    begin(c, "h0")
    time.sleep(8)
    reply = records(c, "h0", "restore", backup)
    assert reply["rc"] == 0, said(reply)
    grow(c, "h2")
    time.sleep(3)
    id = c.submit(job(c.root / "job"))
    result = c.result(id)
    assert result["rc"] == 0 and result["saved"], result
    print("keepers after going back:", c.status()["keepers"])
    stop(c)

    use(NEW)
    begin(c, "h0")
    until(lambda: c.status(id), 10)
    begin(c, "h1")
    time.sleep(10)
    begin(c, "h2")
    time.sleep(10)
    status = until(c.status, 20)
    words = status["warnings"] if status else why(c)
    wrong = missing(c, [(id, result["bits"])], 15)
    conclude(wrong and f"{wrong}; status: {words}", f"the job is kept; status: {words}")
