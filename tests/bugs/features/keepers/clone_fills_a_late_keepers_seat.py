"""One of three keepers is off while a result is saved. After a power cut, the second has an
old disk, and the third is late. A clone of the third, with its hardware address and an empty disk,
gets its IP address. The cluster bears one bad disk, so it must wait, and must serve the result once
the third is back. In the control the new machine has a hardware address of its own."""

import shutil
import signal
import subprocess

from cases.admin.machines import CONTROL, boot, conclude, swap_addresses
from cases.harness.hosts import lab, until
from cases.records.keepers import finish, missing, settle

with lab(3) as c:
    boot(c, *c.nodes)
    settle(c)
    finish(c, 1)
    c.kill("h0", number=signal.SIGSTOP)
    subprocess.run(["cp", "-a", c.data("h0"), c.root / "old"], check=True)
    c.kill("h0", number=signal.SIGCONT)
    settle(c)
    c.kill("h2")
    jobs = [finish(c, 2)]
    c.kill("h0", "h1")
    shutil.rmtree(c.data("h0"))
    (c.root / "old").rename(c.data("h0"))

    c.add_host("new")
    card = c.on("h1", "ip", "-br", "link", "show", "st0").split()[2]
    c.on("h1", "ip", "link", "set", "st0", "down")
    if not CONTROL:
        c.on("new", "ip", "link", "set", "st0", "address", card)
    swap_addresses(c, "h1", "new")
    boot(c, "h0", "h2", "new")
    if not until(c.status, 30, 1):
        c.kill("new")
        c.on("new", "ip", "link", "set", "st0", "down")
        c.on("h1", "ip", "link", "set", "st0", "up")
        swap_addresses(c, "h1", "new")
        boot(c, "h1")
        assert until(c.status, 60, 1), "the cluster did not restart"
    conclude("admin-10", missing(c, jobs, 30), "it waited for the late keeper, and has the result")
