"""As keepers/keepers_pass_a_restore_that_has_saved, but the operator gives the `restore` again
while the network is split. Whatever is then saved must be served after a power cut in which h0
loses its disk. With `restart`, h0 is restarted instead. With `control` neither is done."""

import shutil
import signal
import sys
import time

from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, back_up, begin, records, stop
from cases.records.keepers import conclude, file_that_reaches, missing, said, settle, start, why

with lab(4) as c:
    start(c)
    backup = back_up(c)
    foundings = c.log("h0").count("founding generation")
    order = c.spawn("records", "restore", backup, "--data", c.data("h0"), at="h0")
    assert until(lambda: c.log("h0").count("founding generation") > foundings, 60, 0.002)
    c.running["h0"].send_signal(signal.SIGSTOP)  # Setting the rules may take too long.
    c.cut(["h0", "h3"], ["h1", "h2"])
    c.running["h0"].send_signal(signal.SIGCONT)
    assert order.wait(90) in (0, 1)  # It confirms only if a keeper has heard of it in time.
    file = file_that_reaches(c, ["h0", "h3"])
    time.sleep(3)
    print("after the first:", (c.status(file=file) or {}).get("warnings"))
    if "restart" in sys.argv:
        stop(c, "h0")
        begin(c, "h0")
    elif not CONTROL:
        print("the second:", said(records(c, "h0", "restore", backup)))
    if not until(lambda: (s := c.status(file=file)) and len(s["keepers"]) > 1, 20):
        print("no second keeper came")
        c.heal()
        settle(c)
    id = c.submit(job(c.root / "job"), file=file, limit=90)
    result = c.result(id, file=file)
    assert result["rc"] == 0 and result["saved"], result

    c.kill(*c.nodes)
    c.heal()
    shutil.rmtree(c.data("h0"))
    begin(c, "h0", "h1", "h2")
    time.sleep(10)
    begin(c, "h3")
    time.sleep(20)
    status = until(c.status, 30)
    words = status["warnings"] if status else why(c)
    wrong = missing(c, [(id, result["bits"])])
    conclude(wrong and f"{wrong}, and status warns of: {words}", "it is served")
