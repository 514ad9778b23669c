"""Three machines lose power. As they start again, the disk of one keeper hangs. The other two
are sound, and the cluster must restart unattended with one damaged disk. In the control that disk
is empty instead."""

import shutil

from cases.admin.machines import CONTROL, conclude, why
from cases.harness.hosts import lab, until
from cases.records.keepers import finish, missing, start

with lab(3, disk_mib=400) as c:
    sick = start(c)["keepers"][-1]
    jobs = [finish(c, 1)]
    c.kill(*c.nodes)
    if CONTROL:
        shutil.rmtree(c.data(sick))
    c.start(sick)
    if not CONTROL:
        assert until(lambda: len(c.pids(sick)) > 1, 20, 0.002)  # It has begun to read its records.
        c.freeze(sick)
    for node in set(c.nodes) - {sick}:
        c.start(node)
    if not until(c.status, 110, 1):
        conclude("admin-14", f"nothing is served after 110 s: {why(c)}", "")
    conclude("admin-14", missing(c, jobs, 60), "it has restarted, and has its job")
