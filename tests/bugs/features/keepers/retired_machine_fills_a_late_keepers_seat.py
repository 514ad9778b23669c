"""No node is given a --name. A new machine has replaced h1 at its address. Later, one keeper is
off while a result is saved. After a power cut, the second has an old disk, and the new h1 is late.
The retired machine boots with its folder. The cluster bears one bad disk, so it must wait, and must
serve the result once the true h1 is back. In the control the retired machine stays off."""

import time

from cases.admin.machines import CONTROL, boot, conclude, swap_addresses
from cases.harness.hosts import lab, until
from cases.records.keepers import finish, missing, roll_back, settle, snapshot

with lab(3) as c:
    boot(c, *c.nodes)
    settle(c)
    c.kill("h1")
    c.add_host("new")
    swap_addresses(c, "h1", "new")
    boot(c, "new")
    time.sleep(15)
    settle(c)
    finish(c, 1)
    snapshot(c, "h0")
    settle(c)
    c.kill("h2")
    jobs = [finish(c, 2)]
    c.kill("h0", "new")
    roll_back(c, "h0")

    boot(c, "h0", "h2", *([] if CONTROL else ["h1"]))
    if until(c.status, 30, 1):
        print("it serves without the true h1:", missing(c, jobs, 30))
        finish(c, 3)
    c.kill("h1")
    boot(c, "new")
    time.sleep(20)
    assert until(c.status, 60, 1), "the cluster did not restart"
    print(c.status()["warnings"])
    conclude("latches-5", missing(c, jobs, 30), "it waited for the late keeper, and has the result")
