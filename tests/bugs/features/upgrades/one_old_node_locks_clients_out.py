"""One of five machines is off during an upgrade from commit dd6227b, and boots later
with the old program. The other four serve. Commands must still work, as they do while it is off.
`control` leaves it off."""

import time

from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, NEW, begin, old_program, stop, use
from cases.records.keepers import conclude, file_that_reaches, finish, said, settle, sound, start

OLD = old_program()
with lab(5) as c:
    use(OLD)
    start(c)
    jobs = [finish(c, 1)]
    time.sleep(3)
    c.kill("h0")
    others = c.nodes[1:]
    assert until(lambda: (s := sound(c, others)) and "h0" not in s["keepers"], 60)
    time.sleep(2)
    stop(c)
    use(NEW)
    begin(c, *others)
    settle(c, others)
    if not CONTROL:
        use(OLD)
        begin(c, "h0")
        use(NEW)
    time.sleep(3)
    assert c.status(file=file_that_reaches(c, others)), "the cluster does not serve"
    replies = [c("status"), c("submit", job(c.root / "job", seed=2)), c.result(jobs[0][0])]
    failed = [reply for reply in replies if reply["rc"] != 0]
    conclude(
        failed and f"{len(failed)} of 3 commands fail: {said(failed[0])}",
        "status, submit and result work",
    )
