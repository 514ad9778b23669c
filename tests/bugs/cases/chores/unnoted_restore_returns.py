"""After a power cut h2 stays off, and h1's disk is full. A backup is restored on h0, which h1 can't
note. h0's disk is then taken out, an empty one is put in, and h1 gets room. The three restart, and
save a job. After the next cut h0 has its first disk again, and the job must still be there. With
`control` h1 is not full."""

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
    if not CONTROL:
        sh("sh", "-c", f"cat /dev/zero > {c.disk('h1')}/filler; sync")
        sh("sh", "-c", f"cat /dev/zero >> {c.disk('h1')}/filler; sync")
    order = c.spawn("records", "restore", backup, "--data", c.data("h0"), at="h0")
    foundings = c.log("h0").count("founding generation")
    assert until(lambda: c.log("h0").count("founding generation") > foundings, 60, 0.002)
    c.kill("h1")
    assert order.wait(90) == 0
    c.kill("h0")
    c.data("h0").rename(c.disk("h0") / "first")
    c.unfill("h1")
    begin(c)
    settle(c)
    jobs = [finish(c, 1)]
    c.kill(*c.nodes)
    c.data("h0").rename(c.disk("h0") / "second")
    (c.disk("h0") / "first").rename(c.data("h0"))
    begin(c)
    time.sleep(20)
    conclude(
        missing(c, jobs) if until(c.status, 60) else f"nothing is served: {why(c)}",
        "the job is there",
    )
