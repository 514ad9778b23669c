"""All disks of 26 but six are full, and a job ends. From half a minute later on, no piece may have
more than three copies. With `control` there are 12 machines."""

import collections
import time

from cases.bounds.kit import CONTROL, forward
from cases.harness.hosts import lab, until
from cases.network.net import verdict

with lab(12 if CONTROL else 26, disk_mib=320) as c:
    keepers = c.up()["keepers"]
    time.sleep(5)
    for node in sorted(c.nodes, key=lambda node: node not in keepers)[6:]:
        c.fill(node)
    id = c.submit(forward(c.root / "a.json", [32, 32, 16], 3, blocks=[4, 4, 2]))
    assert until(lambda: (c.status(id) or {}).get("released"), 180), c.status(id)
    time.sleep(30)
    most = []
    for _ in range(12):
        copies = collections.Counter(piece for node in c.nodes for piece in c.pieces(node))
        most.append(sum(count > 3 for count in copies.values()))
        time.sleep(10)
verdict(
    not any(most), f"of {len(copies)} pieces, so many had over three copies, every 10 s: {most}"
)
