"""Two zones: h0 and h2 in `a`, and h1 in `b`. The disk of h1 hangs for 25 s. Just before it works
again, h0 dies. Two of three keepers are then sound, so the cluster must serve. In `control` the
disk hangs for only 5 s. With `port`, etcd's port of h1 is cut off instead."""

import sys
import time

from cases.harness.hosts import job
from cases.witness.kit import CONTROL, zoned

with zoned("aba", disk_mib=600) as c:
    c.up()
    assert c.result(c.submit(job(c.root / "first")))["rc"] == 0
    if "port" in sys.argv:
        c.cut(["h0", "h2"], ["h1"], "tcp dport 7461 drop")
    else:
        c.freeze("h1")
    c.spawn("submit", job(c.root / "second", seed=2))
    time.sleep(5 if CONTROL else 25)
    c.kill("h0")
    c.heal()
    if c.frozen:
        c.freeze("h1", False)
    began = time.monotonic()
    reply = c.result(1, limit=60)
    took = time.monotonic() - began
fails = reply["rc"] != 0
print(
    f"ballots-3 {'FAILS' if fails else 'holds'}: `result` exits with {reply['rc']} (None: no "
    f"answer) after {took:.0f} s; {reply['err'].splitlines()[-1:]}"
)
raise SystemExit(fails)
