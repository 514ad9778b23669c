"""After a power cut, two of three machines have each other's address, and one of the two has
lost its disk. All start their nodes as before, with no --name. The three machines are back, and
only one disk is bad, so the cluster must restart unattended. In the control the addresses stay."""

import shutil

from cases.admin.machines import CONTROL, boot, conclude, swap_addresses, why
from cases.harness.hosts import lab, until
from cases.records.keepers import finish, missing, settle

with lab(3) as c:
    boot(c, *c.nodes)
    settle(c)
    jobs = [finish(c, 1)]
    c.kill(*c.nodes)
    if not CONTROL:
        swap_addresses(c, "h1", "h2")
    shutil.rmtree(c.data("h2"))
    boot(c, *c.nodes)
    if not until(c.status, 70, 1):
        conclude("admin-15", f"nothing is served after 70 s: {why(c)}", "")
    conclude("admin-15", missing(c, jobs, 60), "it has restarted, and has its job")
