"""Three machines are in two zones. One link is cut: from the only machine of one zone to the one
that leads etcd in the other. The third reaches both. Once it leads and all three are up, a result
that was released before must be served. It needs root.

With `control` the same link is cut, but the nodes have no zones."""

import os
import re
import sys
import time

from cases.harness.hosts import now, until
from cases.harness.jobs import write
from cases.witness.kit import CONTROL, zoned

with zoned("---" if CONTROL else "aba") as c:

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
    while (near := etcd_leader()) == "h1":  # h1 is alone in its zone.
        c.kill("h1")
        time.sleep(4)
        c.start("h1")
        assert until(lambda: not c.warnings(), 60)
    c.cut([near], ["h1"])
    time.sleep(70)  # A leader has a minute to resign.
    served, said = c.result(1, limit=100)["rc"] == 0, c.status(limit=15) or {}
    c.heal()
    print(
        f"bits-6 {'holds' if served else 'FAILS'}: 70 s after {near}-h1 was cut, `result` "
        f"{'worked' if served else 'waited 100 s in vain'}; healed, a job runs: {runs(2, 90)}; "
        "load "
        f"{os.getloadavg()[0]:.0f}; {said.get('leader')} led, with "
        f"{[n['state'] for n in said.get('nodes', [])]} and {said.get('warnings')}"
    )
    sys.exit(not served)
