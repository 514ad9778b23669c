"""A cluster of one machine is backed up, and gets h1 and h2. h0 loses its disk and is replaced, and
the backup is restored on it. h1 and h2 die for good before they hear that it is done. `status` says
to forget them, and after that and two new machines a job must be saved. With `control` the backup
is taken after h1 and h2 have joined."""

import shutil
import signal
import time

from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, back_up, begin, records
from cases.records.keepers import conclude, grow, said, settle, start, why

with lab(1) as c:
    start(c)
    backup = back_up(c)
    grow(c, "h1", "h2")
    settle(c)
    if CONTROL:
        backup = back_up(c, "later.bak")
    c.kill(*c.nodes)
    shutil.rmtree(c.data("h0"))
    shutil.rmtree(c.data("h1"))
    begin(c, "h2", "h1", "h0")
    assert until(lambda: "too much is lost" in why(c), 60), why(c)
    foundings = c.log("h0").count("founding generation")
    order = c.spawn("records", "restore", backup, "--data", c.data("h0"), at="h0")
    assert until(lambda: c.log("h0").count("founding generation") > foundings, 60, 0.002)
    c.kill("h1", "h2", number=signal.SIGKILL)
    assert order.wait(90) in (0, 1)  # It confirms only if a keeper has heard of it in time.
    time.sleep(3)
    print(until(c.status, 30)["warnings"])
    replies = [said(c("cluster", "forget", host)) for host in ("h1", "h2")]
    print("forget:", replies)
    print("again:", said(records(c, "h0", "restore", backup)))
    grow(c, "h3", "h4")
    reply = c("submit", job(c.root / "job"), limit=45)
    conclude(
        reply["rc"] != 0 and f"submit waits; forget: {replies[0]}; {c.status()['warnings']}",
        "a job is saved",
    )
