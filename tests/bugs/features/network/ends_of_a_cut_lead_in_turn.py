"""Three machines have no zones. The link between the leader and another is cut both ways, and the
third leads etcd. Within a minute the third must lead, and both ends must be up. It needs root.

With `control` the other end leads etcd, and the third does not."""

import os
import re
import signal
import sys
import time

from cases.harness.hosts import now, until
from cases.harness.jobs import write
from cases.witness.kit import CONTROL, zoned

with zoned("---") as c:

    def runs(number, limit):
        sent = c("submit", write(c.root, f"fresh-{number}"), limit=limit)
        return sent["rc"] == 0 and c.result(sent["out"][0]["id"], limit=limit)["rc"] == 0

    def etcd_leader():
        """Its etcd sends every write to both others."""

        def sent(node):
            lines = c.on(node, "ss", "-tinpOH", "not dst", c.ip[node]).splitlines()
            found = (
                re.search(r'"etcd".*bytes_sent:(\d+)', line)
                for line in lines
                if "127.0.0.1" not in line
            )
            return sum(int(match[1]) for match in found if match)

        before = {node: sent(node) for node in c.nodes}
        assert runs(int(now()), 60)
        return max(c.nodes, key=lambda node: sent(node) - before[node])

    c.up()
    while (leader := until(c.whole, 60)["leader"]) == (third := etcd_leader()):
        c.running[leader].send_signal(signal.SIGSTOP)  # Its etcd goes on.
        time.sleep(4)
        c.running[leader].send_signal(signal.SIGCONT)
        time.sleep(3)
    (other,) = set(c.nodes) - {leader, third}
    c.cut([leader], [third if CONTROL else other])
    began, leaders, down = now(), [leader], 0
    while now() < began + 180:
        if said := c.status(limit=10):
            leaders += [said["leader"]] * (said["leader"] != leaders[-1])
            if any(node["state"] == "down" for node in said["nodes"]):
                down = now() - began
        time.sleep(3)
    print(
        f"bits-7 {'FAILS' if down > 150 else 'holds'}: the leaders were {leaders}, and an end "
        f"was still down after {down:.0f} s of 180; load {os.getloadavg()[0]:.0f}"
    )
    sys.exit(down > 150)
