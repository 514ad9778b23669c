"""One of three keepers is off while a result is saved on the other two. After a power cut, one of
those has lost its disk. The other comes back at a new address, and a new machine with an empty disk
and no --name has its old one. The cluster bears one bad disk, and all machines run, so `result` may
wait, but must not say that no machine has the result. A try in which the late keeper leads does not
count. In the control the new machine stays off. Needs what harness/hosts.py needs."""

import shutil
import signal
import time

from cases.admin.machines import CONTROL, boot, conclude, swap_addresses, why
from cases.harness.hosts import lab, until
from cases.records.keepers import finish, missing, settle

with lab(3) as c:
    c.add_host("new")
    counted = 0
    for attempt in range(1, 6):
        boot(c, *c.nodes)
        settle(c)
        c.kill("h2")
        jobs = [finish(c, attempt)]
        c.kill("h0", "h1")
        shutil.rmtree(c.data("h0"))
        swap_addresses(c, "h1", "new")
        boot(c, "h0", "h2", *([] if CONTROL else ["new"]))
        time.sleep(5)
        founded = c.log("h1").count("founding generation")
        boot(c, "h1")
        if until(
            lambda before=founded: c.log("h1").count("founding generation") > before, 20, 0.05
        ):
            time.sleep(0.5)
            c.running["h1"].send_signal(signal.SIGSTOP)  # So that another keeper takes the lead.
            time.sleep(3)
            c.running["h1"].send_signal(signal.SIGCONT)
        assert until(c.status, 80, 1), why(c)
        wrong, s = missing(c, jobs, 40), c.status()
        if wrong:
            note = next(n["note"] for n in s["nodes"] if n["name"] == "h1")
            conclude("second-4", f"{wrong}. h1: {note}", "")
        if (counted := counted + (s["leader"] != "h1")) == 2:
            conclude("second-4", "", "the result was served both times")
        c.kill(*(["new"] * (not CONTROL)))
        settle(c)
        c.kill(*c.nodes)
        shutil.rmtree(c.data("new"), ignore_errors=True)
        swap_addresses(c, "h1", "new")
    raise AssertionError("the late keeper led nearly every time")
