"""After a power cut, two of three keepers are late, and a new machine without --name has the
address of one. `restore` needs most keepers, and exits with 0 "only once no lost disk can bring the
old records back". If it does, a job is saved. After another power cut the three keepers are back
at their addresses, the new machine is late, and only the restoring one has lost its disk. In the
control the new machine stays off."""

import shutil

from cases.admin.machines import CONTROL, boot, conclude, swap_addresses, why
from cases.harness.hosts import lab, until
from cases.operator.ops import back_up, records
from cases.records.keepers import finish, missing, said, settle

with lab(3) as c:
    boot(c, *c.nodes)
    backup = back_up(c)
    old, _ = finish(c, 1)
    c.kill(*c.nodes)
    c.add_host("new")
    swap_addresses(c, "h1", "new")
    boot(c, "h0", *([] if CONTROL else ["new"]))
    print(why(c))
    assert CONTROL or "stays out" in c.log("new")
    reply = records(c, "h0", "restore", backup)
    if reply["rc"] != 0:
        conclude("latches-4", "", f"the command confirms nothing: {said(reply)}")
    assert [one["id"] for one in reply["out"][-1]["forgotten"]] == [old], reply
    settle(c, ["h0", "h1"])
    jobs = [finish(c, 2)]
    c.kill("h0", "new")
    shutil.rmtree(c.data("h0"))
    swap_addresses(c, "h1", "new")
    boot(c, *c.nodes)
    if not until(c.status, 60, 1):
        conclude("latches-4", "", f"the cluster waits for the operator: {why(c)}")
    wrong, back = missing(c, jobs), c.status(old)
    print((c.status() or {}).get("warnings"))
    conclude(
        "latches-4",
        (wrong or back)
        and f"`restore` exited with 0 and forgot job {old}, which is now "
        f"{back and back['state']}. The saved {wrong}",
        "the restore has lasted",
    )
