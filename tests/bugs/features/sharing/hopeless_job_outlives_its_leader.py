"""Three of four listed machines are up. A job that can never fit is taken, since its size can't be
judged yet, and a small one follows in its queue. The leader restarts, and the fourth machine joins.
The first job must now be refused, and the second released. With `control` nothing restarts."""

import signal

from cases.crowd.kit import dense_run, write
from cases.porters.kit import CONTROL, fleet, job, until, verdict

with fleet(4) as c:
    for host in c.nodes[:3]:
        c.start(host, memory="64MiB")
    assert until(c.status, 60), c.said()
    huge = c.submit(write(c.root / "huge", dense_run([256, 256, 128], [2, 2, 1], 2000)))
    small = c.submit(job(c.root / "small"))
    if not CONTROL:
        leader = c.one("status")["leader"]
        c.kill(leader, number=signal.SIGTERM)
        c.start(leader)
        assert until(c.status, 60), c.said()
    c.start("h3", memory="64MiB")
    assert until(lambda: c.node("h3").get("state") == "up", 60), c.said()
    code, s = c.result(small, limit=45)["rc"], c.one("status", huge)
    verdict(
        code == 0,
        f"`result` of the small job exits with {code} (None: no answer). "
        f"The other is {s['state']}: {s['reason'] or s['waits_for']}",
    )
