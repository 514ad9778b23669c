"""Three machines of 0.2.0 are backed up and upgraded. One keeper is then off for repairs, while the
operator goes back as operating.md says and upgrades again. When it returns it must join, since
`restore` has replaced its records. With `control` it returns before the second upgrade."""

import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, NEW, back_up, begin, old_program, records, stop, use
from cases.records.keepers import conclude, finish, missing, said, settle, sound, start, why

OLD = old_program("1d86bb1")
with lab(3) as c:
    use(OLD)
    start(c)
    jobs = [finish(c, 1)]
    backup = back_up(c)
    stop(c)
    use(NEW)
    start(c)
    stop(c)

    use(OLD)
    begin(c, "h0", "h1")
    time.sleep(8)
    reply = records(c, "h0", "restore", backup)
    assert reply["rc"] == 0, said(reply)
    jobs.append(finish(c, 2))
    if CONTROL:
        begin(c, "h2")
        settle(c)
    stop(c)

    use(NEW)
    begin(c, "h0", "h1", *["h2"] * CONTROL)
    assert not missing(c, jobs, 60)
    if not CONTROL:
        begin(c, "h2")
    if not until(lambda: sound(c), 60):
        status = c.status()
        conclude(f"after 60 s: {status['warnings'] if status else why(c)}", "")
    conclude(missing(c, jobs), "it has joined")
