"""A cluster keeps 100 results with records of 90 kB. The link of one keeper, h0, falls to 10
Mbit/s, and the cluster goes on serving. Then all nodes are killed and started again, with sound
disks. It must come back by itself. With `control` the link stays quick."""

import time

from cases.harness.cluster import job
from cases.harness.hosts import lab, now, until
from cases.judge.kit import CONTROL, survey, throttle, verdict

with lab(3) as c:
    file = survey(c.root, 10_000)
    c.up()
    ids = [c.submit(file) for _ in range(100)]
    assert c.result(ids[-1])["rc"] == 0
    if not CONTROL:
        throttle(c, "10mbit", ["h0"])
    assert c.result(c.submit(job(c.root / "small.toml")))["rc"] == 0
    for node in ("h2", "h1", "h0"):
        c.kill(node)
        time.sleep(0.3)  # no copy is then later than h0's
    for node in c.nodes:
        c.start(node)
    began = now()
    back = until(c.status, 100)
    failures = [c.log(node).count("cannot seed") for node in c.nodes]
    last = c("status", "--timeout", 8)["err"].strip()[-150:]
verdict(
    not back
    and f"100 s after the restart nothing is served. The keepers failed {failures} times to seed "
    f"the records: {last}",
    f"it served again after {now() - began:.0f} s",
)
