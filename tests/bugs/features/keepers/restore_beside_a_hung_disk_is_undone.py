"""Two machines. The disk of h1 hangs, while its node still answers. The operator runs `restore` on
h0. If that exits with 0, "no lost disk can bring the old records back". Then comes a power cut,
after which h1's disk works, and h0's is empty. With `three` there is a third machine, which is off.
In the control no disk hangs."""

import os
import shutil
import signal
import sys
import time

from cases.admin.machines import CONTROL, conclude
from cases.harness.hosts import lab, until
from cases.operator.ops import back_up, begin
from cases.records.keepers import finish, said, start

with lab(3 if "three" in sys.argv else 2, disk_mib=400) as c:
    start(c)
    backup = back_up(c)
    id, _ = finish(c, 1)
    time.sleep(3)
    c.kill(*c.nodes[2:])
    if not CONTROL:
        c.freeze("h1")
    reply = c("records", "restore", backup, "--data", c.data("h0"), at="h0", limit=150)
    if reply["rc"] != 0:
        assert not CONTROL, reply
        conclude("rolls-4", "", f"the command confirms nothing: {said(reply)}")
    assert [one["id"] for one in reply["out"][-1]["forgotten"]] == [id], reply
    print("confirmed after", round(time.monotonic() - reply["t0"]), "s")
    print((c.status() or {}).get("warnings"))
    c.kill("h0")
    for pid in c.pids("h1"):  # They end as the disk thaws.
        os.kill(pid, signal.SIGKILL)
    if not CONTROL:
        c.freeze("h1", False)
    c.running["h1"].wait()
    shutil.rmtree(c.data("h0"))
    begin(c)
    status = until(c.status, 40, 1)
    back = status and c.status(id)
    conclude(
        "rolls-4",
        back and f"`restore` exited with 0 and forgot job {id}, which is now {back['state']} again",
        "the restore has lasted" if status else "the cluster waits for the operator",
    )
