"""Two machines. h1's folder `records` takes no writes, so a `restore` on h0 exits with 1. After a
power cut it is h0's folder that takes none, so the operator restores an earlier backup on h1. If
that exits with 0, "no lost disk can bring the old records back". Then h0 is mended, and h1 loses
its disk. In the control there is no first restore."""

import shutil
import time

from cases.admin.machines import CONTROL, conclude, why
from cases.harness.hosts import lab, sh, until
from cases.operator.ops import back_up, begin, records
from cases.records.keepers import finish, said, start

with lab(2, disk_mib=400) as c:
    start(c)
    early = back_up(c, "early.bak")
    id, _ = finish(c, 1)
    late = back_up(c, "late.bak")
    c.kill(*c.nodes)
    sh("chattr", "+i", c.data("h1") / "records")
    begin(c)
    time.sleep(8)
    if not CONTROL:
        reply = records(c, "h0", "restore", late, limit=150)
        assert reply["rc"] == 1 and "replaced only on h0" in reply["err"], reply
    c.kill(*c.nodes)
    sh("chattr", "-i", c.data("h1") / "records")
    sh("chattr", "+i", c.data("h0") / "records")
    begin(c)
    print(why(c))
    reply = records(c, "h1", "restore", early, limit=150)
    if reply["rc"] != 0:
        conclude("latches-7", "", f"the command confirms nothing: {said(reply)}")
    assert c.status() and not c.status(id), reply
    c.kill(*c.nodes)
    sh("chattr", "-i", c.data("h0") / "records")
    shutil.rmtree(c.data("h1"))
    begin(c)
    status = until(c.status, 40, 1)
    back = status and c.status(id)
    conclude(
        "latches-7",
        back and f"`restore` exited with 0 and forgot job {id}, which is now {back['state']} again",
        "the restore has lasted" if status else "the cluster waits for the operator",
    )
