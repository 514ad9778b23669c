"""Two zones: h0 and h2 in `a`, and h1 in `b`. The etcd that h1's node runs stands still, and a new
one would work. Jobs may wait "about 10 s"; here they get 60 s. The control pauses nothing."""

import os
import signal
import time

from cases.harness.hosts import job
from cases.witness.kit import CONTROL, zoned

with zoned("aba") as c:
    c.up()
    assert c.result(c.submit(job(c.root / "first")))["rc"] == 0
    if not CONTROL:
        os.kill(c.pids("h1")[1], signal.SIGSTOP)
    began = time.monotonic()
    code = c("submit", job(c.root / "second", seed=2), limit=200)["rc"]
    took = time.monotonic() - began
fails = code != 0 or took > 60
print(f"seats-3 {'FAILS' if fails else 'holds'}: `submit` exits with {code} after {took:.0f} s")
raise SystemExit(fails)
