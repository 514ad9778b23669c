"""A backup is taken of three machines while a job runs. Six machines are added, and take over
some of its inputs. They are away for 12 s while the backup is restored, as when they boot later.
A job is never refused for a silent node, so it must wait for them and give its result. `control`
adds the machines before the backup."""

import signal
import time

from cases.harness.hosts import job, lab
from cases.operator.ops import CONTROL, records
from cases.records.keepers import conclude, grow, missing, settle, start

added = [f"h{i}" for i in range(3, 9)]
with lab(3) as c:
    start(c)
    if CONTROL:
        grow(c, *added)
        settle(c)
    id = c.submit(job(c.root / "job", shape=(32, 32, 24), steps=1000, blocks=(4, 4, 3)))
    assert records(c, "h0", "backup", c.root / "records.bak")["rc"] == 0
    assert c.status(id)["state"] in ("queued", "running")
    bits = c.result(id, limit=120)["bits"]
    if not CONTROL:
        grow(c, *added)
        settle(c)
    time.sleep(12)

    c.kill(*added, number=signal.SIGSTOP)
    reply = records(c, "h0", "restore", c.root / "records.bak")
    assert reply["rc"] == 0, reply
    time.sleep(12)
    c.kill(*added, number=signal.SIGCONT)
    settle(c)
    conclude(missing(c, [(id, bits)], limit=120), "the job waited, and gave its bits")
