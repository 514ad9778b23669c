"""After a power cut h2 stays off, and h1's folder `records` takes no writes. A backup is restored
on h0, which h1 can't note. h0's disk is then taken out, an empty one is put in, and h1 is mended.
The three restart, and save a job. After the next cut h0 has its first disk again, and the job must
still be there. With `control` h0 keeps its second disk."""

import time

from cases.harness.hosts import lab, sh, until
from cases.operator.ops import CONTROL, back_up, begin, records
from cases.records.keepers import conclude, finish, missing, settle, start, why

with lab(3, disk_mib=1024) as c:
    start(c)
    backup = back_up(c)
    c.kill(*c.nodes)
    begin(c, "h0", "h1")
    time.sleep(5)
    sh("chattr", "+i", c.data("h1") / "records")
    reply = records(c, "h0", "restore", backup)
    assert reply["rc"] == 1 and "replaced only on h0" in reply["err"], reply
    c.kill("h0", "h1")
    c.data("h0").rename(c.disk("h0") / "first")
    sh("chattr", "-i", c.data("h1") / "records")
    begin(c)
    settle(c)
    jobs = [finish(c, 1)]
    c.kill(*c.nodes)
    if not CONTROL:
        c.data("h0").rename(c.disk("h0") / "second")
        (c.disk("h0") / "first").rename(c.data("h0"))
    begin(c)
    time.sleep(20)
    conclude(
        missing(c, jobs) if until(c.status, 60) else f"nothing is served: {why(c)}",
        "the job is there",
    )
