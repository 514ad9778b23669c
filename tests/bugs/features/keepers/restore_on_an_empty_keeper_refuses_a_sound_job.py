"""A backup is taken of three machines while a job runs. Six machines are added, and take over some
of its inputs. In a power cut two keepers lose their folders `records`, and the backup is restored
on one of them. The added machines boot 80 s later. A job is never refused for a silent node, so it
must give its result. `control` has them boot after 15 s."""

import shutil
import time

from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, begin, records
from cases.records.keepers import conclude, grow, missing, said, settle, start

added = [f"h{i}" for i in range(3, 9)]
with lab(3) as c:
    start(c)
    id = c.submit(job(c.root / "job", shape=(32, 32, 24), steps=1000, blocks=(4, 4, 3)))
    assert records(c, "h0", "backup", c.root / "records.bak")["rc"] == 0
    assert c.status(id)["state"] in ("queued", "running")
    bits = c.result(id, limit=120)["bits"]
    grow(c, *added)
    settle(c)
    time.sleep(12)

    c.kill(*c.nodes)
    for node in ["h0", "h1"]:
        shutil.rmtree(c.data(node) / "records")
    begin(c, "h0", "h1", "h2")
    time.sleep(8)
    reply = records(c, "h0", "restore", c.root / "records.bak")
    assert reply["rc"] == 0, said(reply)
    until(lambda: (c.status(id) or {}).get("released"), 15 if CONTROL else 80, pause=1)
    begin(c, *added)
    settle(c)
    conclude(missing(c, [(id, bits)], limit=120), "the job waited, and gave its bits")
