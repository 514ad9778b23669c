"""Three machines lose power, and the inode of h1's `records/known` is damaged, so each call on that
file fails. One keeper's disk is damaged, so the cluster must restart unattended, and again after
the next cut. With `copy`, `entered`, `identity`, `etcd.log`, `member` or `db` it is that entry of
`records`. With `folder` it is `records` itself, and with `owner` the data folder's `identity`.
With `control` the file's content is damaged instead."""

import subprocess
import sys
import time

from cases.harness.hosts import lab, sh, until
from cases.operator.ops import CONTROL, begin
from cases.records.keepers import conclude, finish, missing, start, why

NAMES = ("copy", "entered", "identity", "etcd.log", "member", "db")
NAME = next((n for n in NAMES if n in sys.argv), "known")

with lab(3, disk_mib=1024) as c:
    start(c)
    jobs = [finish(c, 1)]
    c.kill(*c.nodes)
    start(c)  # It has a `copy` only after a restart.
    time.sleep(2)
    c.kill(*c.nodes)
    file = next((c.data("h1") / "records").rglob(f"{NAME}*"))
    if "folder" in sys.argv or "owner" in sys.argv:
        file = c.data("h1") / ("records" if "folder" in sys.argv else "identity")
    if CONTROL:
        file.write_bytes(b"damaged")
    else:
        assert until(lambda: subprocess.run(["umount", c.disk("h1")]).returncode == 0, 10)
        sh("debugfs", "-w", "-R", f"clri /{file.relative_to(c.disk('h1'))}", c.root / "h1.img")
        c.mount("h1")
    for cut in (1, 2):
        c.kill(*c.nodes)
        begin(c)
        if not until(c.status, 75):
            conclude(f"nothing is served after cut {cut}; h1 runs: {c.alive('h1')}; {why(c)}", "")
        time.sleep(5)
        print(c.status()["warnings"])
    conclude(missing(c, jobs), "it has restarted")
