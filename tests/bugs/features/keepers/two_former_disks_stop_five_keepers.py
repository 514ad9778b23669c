"""Sixteen machines, of which five are keepers, are made afresh and save a result. After a power cut
two keepers boot from disks from before the fresh start. Five keepers restart unattended with two
old disks, and with three keepers or more the others restart without such nodes. With `control` the
two have empty disks, and with `one` only one has a former disk."""

import shutil
import sys

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, begin, stop
from cases.records.keepers import conclude, finish, missing, settle, why

with lab(16) as c:
    begin(c)
    settle(c, limit=120)
    stop(c)
    for node in c.nodes:
        c.data(node).rename(c.root / f"{node}.former")
    begin(c)
    settle(c, limit=120)
    jobs = [finish(c, 1)]
    keepers = settle(c)["keepers"]
    c.kill(*c.nodes)
    for index, node in enumerate(keepers[-2:]):
        shutil.rmtree(c.data(node) / "records")
        if not CONTROL and not (index and "one" in sys.argv):
            (c.root / f"{node}.former/records").rename(c.data(node) / "records")
    begin(c)
    if not until(c.status, 120):
        conclude(f"120 s after the power cut nothing is served: {why(c)}", "")
    conclude(missing(c, jobs), "the records restarted")
