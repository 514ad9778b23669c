"""As full_zone_forbids_remove, but the other program also takes the room that h1's etcd leaves as
it ends. A released result must be served, and a job removed. In the control it takes none."""

import contextlib
import os

from cases.harness.hosts import job, now
from cases.witness.kit import CONTROL, zoned

os.environ["ADHEX_ACCEPT"] = "all"

with zoned("aba", disk_mib=600) as c:
    c.up()
    for number in range(6):
        file = job(c.root / f"job{number}", shape=(48, 48, 24), steps=20, seed=number)
        assert c.result(c.submit(file))["rc"] == 0
    c.fill("h1")
    with open(c.disk("h1") / "filler", "ab", buffering=0) as filler:
        end = now() + 30
        while now() < end and not CONTROL:
            with contextlib.suppress(OSError):
                filler.write(bytes(4096))
    fetched = c.result(1, limit=20)["rc"]
    removed = c("remove", 2, limit=40)["rc"]
fails = fetched != 0 or removed != 0
print(
    f"seats-2 {'FAILS' if fails else 'holds'}: `result` of a released job exits with {fetched}, "
    f"and `remove` with {removed} (None: no answer)"
)
raise SystemExit(fails)
