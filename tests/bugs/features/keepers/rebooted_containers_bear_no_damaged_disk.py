"""Three nodes without --name run in containers with fixed hardware addresses, one on each machine.
After a power cut each has a new network namespace, with the same addresses and volume. One
keeper's folder `records` is gone. The cluster must restart unattended. In the control no disk is
damaged."""

import shutil

from cases.admin.machines import CONTROL, boot, conclude, why
from cases.harness.hosts import lab, sh, until
from cases.records.keepers import finish, missing, settle


def reboot(c, host):
    card = c.on(host, "ip", "-br", "link", "show", "st0").split()[2]
    sh("ip", "link", "delete", f"stv{host}")
    sh("ip", "netns", "delete", f"st{host}")
    sh("ip", "netns", "add", f"st{host}")
    peer = f"peer name st0 address {card} mtu 9000 netns st{host}"
    sh("ip", *f"link add stv{host} mtu 9000 master stbr up type veth {peer}".split())
    orders = f"addr add {c.ip[host]}/24 dev st0\nlink set st0 up\nlink set lo up\n"
    c.on(host, "ip", "-batch", "-", text=orders)


with lab(3) as c:
    boot(c, *c.nodes)
    settle(c)
    jobs = [finish(c, 1)]
    c.kill(*c.nodes)
    for host in c.nodes:
        reboot(c, host)
    if not CONTROL:
        shutil.rmtree(c.data("h1") / "records")
    boot(c, *c.nodes)
    served = until(c.status, 90, 1)
    wrong = missing(c, jobs, 30) if served else f"nothing is served after 90 s: {why(c)}"
    conclude("rolls-3", wrong, "the cluster restarted")
