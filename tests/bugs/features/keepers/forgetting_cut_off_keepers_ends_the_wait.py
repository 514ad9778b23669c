"""As a `restore` on h0 founds, h1 and h2 die for good. `status` says to forget both. Then a job
must be saved on h0 and h3. With `control` they come back."""

import signal
import time

from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, back_up, begin
from cases.records.keepers import conclude, said, start

with lab(4) as c:
    start(c)
    backup = back_up(c)
    foundings = c.log("h0").count("founding generation")
    order = c.spawn("records", "restore", backup, "--data", c.data("h0"), at="h0")
    assert until(lambda: c.log("h0").count("founding generation") > foundings, 60, 0.002)
    c.running["h0"].send_signal(signal.SIGSTOP)
    c.kill("h1", "h2")
    c.running["h0"].send_signal(signal.SIGCONT)
    assert order.wait(90) in (0, 1)  # It confirms only if a keeper has heard of it in time.
    time.sleep(8)
    print((c.status() or {}).get("warnings"))
    if CONTROL:
        begin(c, "h1", "h2")
    else:
        for host in "h1", "h2":
            print(said(c("cluster", "forget", host, limit=20)))
    if not until(lambda: (s := c.status()) and len(s["keepers"]) > 1, 30):
        conclude(f"there is one keeper: {c.status()['warnings']}", "")
    result = c.result(c.submit(job(c.root / "job")))
    conclude(not result.get("saved") and str(result), "a job is saved")
