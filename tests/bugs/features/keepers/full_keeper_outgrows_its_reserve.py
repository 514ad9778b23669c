"""As full_zone_forbids_remove, but the cluster lives on beside the full disk. A user submits,
cancels and removes one job 300 times, so the records do not grow, but their old revisions add up to
12 MB. A released result must still be served, and `remove` must work. In the control the disk keeps
its room."""

import os
import time

from cases.harness.hosts import job
from cases.witness.kit import CONTROL, verdict, zoned

os.environ["ADHEX_ACCEPT"] = "all"

with zoned("aba", disk_mib=600) as c:
    c.up()
    file = job(c.root / "job", shape=(32, 32, 16), steps=20, blocks=(8, 8, 4))
    for _ in range(2):
        assert c.result(c.submit(file))["rc"] == 0
    if not CONTROL:
        c.fill("h1")
    (database,) = c.data("h0").glob("records/member-*/member/snap/db")
    time.sleep(10)
    assert c.result(1)["rc"] == 0
    rounds = 0
    while rounds < 300:
        reply = c("submit", file, limit=15)
        if reply["rc"] != 0:
            break
        for word in "cancel", "remove":
            c(word, reply["out"][-1]["id"], limit=15)
        rounds += 1
    size = database.stat().st_size
    print(f"{rounds} rounds, and a database of {size} bytes")
    time.sleep(20)
    fetched, removed = c.result(1, limit=20)["rc"], c("remove", 2, limit=30)["rc"]
    warnings = c.warnings()
verdict(
    rounds == 300 and fetched == 0 and removed == 0,
    f"`result` of a released job exits with {fetched}, and `remove` with {removed} (None: no "
    f"answer); the warnings are {warnings}",
)
