"""As a `restore` on h0 founds, h0 is cut off from the other two keepers. If the command exits
with 0, its effect must last, although a power cut then costs h0 its disk. In the control the
network heals before the power cut."""

import shutil
import signal

from cases.admin.machines import CONTROL, conclude
from cases.harness.hosts import lab, until
from cases.operator.ops import back_up, begin
from cases.records.keepers import finish, settle, start

with lab(3) as c:
    start(c)
    backup = back_up(c)
    id, _ = finish(c, 1)
    foundings = c.log("h0").count("founding generation")
    order = c.spawn("records", "restore", backup, "--data", c.data("h0"), at="h0")
    assert until(lambda: c.log("h0").count("founding generation") > foundings, 60, 0.002)
    c.running["h0"].send_signal(signal.SIGSTOP)  # Setting the rules may take too long.
    c.cut(["h0"], ["h1", "h2"])
    c.running["h0"].send_signal(signal.SIGCONT)
    if until(lambda: order.poll() is not None, 40) is None or order.returncode != 0:
        conclude("admin-11", "", "the command confirms nothing while its node is alone")
    if CONTROL:
        c.heal()
        settle(c)
    c.kill(*c.nodes)
    c.heal()
    shutil.rmtree(c.data("h0"))
    begin(c)
    status = until(c.status, 60, 1)
    back = status and c.status(id)
    conclude(
        "admin-11",
        back and f"`restore` exited with 0 and forgot job {id}, which is now {back['state']} again",
        "the restore has lasted" if status else "the cluster waits for the operator",
    )
