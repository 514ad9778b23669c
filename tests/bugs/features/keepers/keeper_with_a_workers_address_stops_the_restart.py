"""As swapped_addresses_stop_the_restart, but of four machines, and the emptied keeper has swapped
its address with the one that is no keeper. All are back, and only one disk is bad, so the cluster
must restart unattended. In the control it has swapped with another keeper."""

import shutil

from cases.admin.machines import CONTROL, boot, conclude, swap_addresses, why
from cases.harness.hosts import lab, until
from cases.records.keepers import finish, missing, settle

with lab(4) as c:
    boot(c, *c.nodes)
    keepers = settle(c)["keepers"]
    (worker,) = set(c.nodes) - set(keepers)
    jobs = [finish(c, 1)]
    c.kill(*c.nodes)
    swap_addresses(c, keepers[2], keepers[1] if CONTROL else worker)
    shutil.rmtree(c.data(keepers[2]))
    boot(c, *c.nodes)
    if not until(c.status, 90, 1):
        conclude("latches-6", f"nothing is served after 90 s: {why(c)}", "")
    conclude("latches-6", missing(c, jobs, 60), "it has restarted, and has its job")
