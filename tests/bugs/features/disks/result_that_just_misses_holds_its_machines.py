"""Ever smaller jobs are submitted to nearly full disks, and cancelled if they have to wait. The
first that starts must also end. With `control` the first is a tenth smaller than the disks' room.
Needs what harness/hosts.py needs."""

import os

from cases.crowd.kit import dense_run, write
from cases.harness.hosts import lab
from cases.units.kit import CONTROL, end, leave_room, seen, start

with lab(3, disk_mib=512) as c:
    start(c, "1GiB", [])
    leave_room(c, 40)
    free = sum((disk := os.statvfs(c.disk(node))).f_bavail * disk.f_frsize for node in c.nodes)
    longest = int((0.87 if CONTROL else 1.05) * free / 2 / (8 * 128 * 128))
    for length in range(longest, longest // 2, -3):
        reply = c("submit", write(c.root / "job", dense_run([length, 128, 128], [6, 4, 4], 8)))
        assert reply["rc"] in (0, 2), reply
        if reply["rc"] == 0:
            id = reply["out"][-1]["id"]
            s = seen(c, id, lambda s: s["state"] != "queued" or s["waits_for"], 20)
            assert s
            if s["state"] != "queued":
                break
            c.one("cancel", id)
    s = seen(c, id, lambda s: s["state"] == "done", 60) or c.status(id)
    assert s["state"] == "done" or (s["state"] == "running" and "full" in s["note"]), s
end(
    "units-10",
    s["state"] == "running",
    f"the job with a result of {length / 8} MiB is {s['state']} on {s['nodes']}: "
    f"{s['note'][:120]!r}",
)
