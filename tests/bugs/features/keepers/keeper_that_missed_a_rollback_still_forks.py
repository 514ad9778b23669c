"""As keepers/keeper_that_missed_a_rollback_forks, but before h2 returns, h1 is taken out as
operating.md says, and two machines are added. h2 must join. With `control` h2 returns before the
second upgrade."""

import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, NEW, back_up, begin, old_program, records, stop, use
from cases.records.keepers import conclude, finish, grow, missing, said, settle, sound, start, why

OLD = old_program("1d86bb1")
with lab(3) as c:
    away = c.nodes[-1]
    use(OLD)
    start(c)
    jobs = [finish(c, 1)]
    backup = back_up(c)
    stop(c)
    use(NEW)
    start(c)
    assert until(lambda: away in (c.status() or {}).get("keepers", []), 60)
    settle(c)
    stop(c)

    use(OLD)
    begin(c, *c.nodes[:-1])
    time.sleep(8)
    reply = records(c, "h0", "restore", backup)
    assert reply["rc"] == 0, said(reply)
    jobs.append(finish(c, 2))
    if CONTROL:
        begin(c, away)
        settle(c)
        time.sleep(5)
    stop(c)

    use(NEW)
    begin(c, *(c.nodes if CONTROL else c.nodes[:-1]))
    assert not missing(c, jobs, 60)
    grow(c, "h3", "h4")
    c.one("cluster", "drain", "h1")
    assert until(lambda: any("drained" in n["note"] for n in c.status()["nodes"]), 120)
    stop(c, "h1")
    c.one("cluster", "forget", "h1")
    c.nodes.remove("h1")
    if not CONTROL:
        begin(c, away)
    if not until(lambda: sound(c), 60):
        status = c.status()
        conclude(f"after 60 s: {status['warnings'] if status else why(c)}", "")
    conclude(missing(c, jobs), "it has joined")
