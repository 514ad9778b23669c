"""Two zones: h0 and h2 in `a`, h1 and h3 in `b`. The disk of h1 takes no more pieces, but has room
for etcd. Zone b's keeper h3 dies. Requests about jobs may wait "about 10 s"; here they get 70 s.
In the control h1's disk keeps its room."""

import shutil
import time

from cases.harness.hosts import job, until
from cases.witness.kit import CONTROL, zoned

with zoned("abab", disk_mib=600) as c:
    c.up()
    # A large disk would have room for etcd anyway. A small one has it if it has been a keeper's.
    c.one("cluster", "drain", "h1")
    assert until(lambda: c.node("h1")["note"].startswith("drained"), 60)
    c.one("cluster", "resume", "h1")
    for number in range(2):
        assert c.result(c.submit(job(c.root / f"job{number}", seed=number)))["rc"] == 0
    if not CONTROL:
        c.fill("h1", 124)
        assert until(lambda: "full" in c.node("h1")["note"], 30), c.node("h1")
    assert sorted(c.status()["keepers"]) == ["h0", "h2", "h3"]
    print(f"h1 has {shutil.disk_usage(c.disk('h1')).free >> 20} MiB free")
    c.kill("h3")
    began = time.monotonic()
    fetched = c.result(1, limit=70)["rc"]
    took = time.monotonic() - began
    removed = c("remove", 2, limit=20)["rc"]
    keepers, warnings = c.status()["keepers"], c.warnings()
fails = fetched != 0 or removed != 0
print(
    f"seats-5 {'FAILS' if fails else 'holds'}: `result` of a released job exits with {fetched} "
    f"after {took:.0f} s, and `remove` with {removed} (None: no answer); the keepers are "
    f"{keepers}, and the warnings {warnings}"
)
raise SystemExit(fails)
