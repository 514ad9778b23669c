"""Four machines. One keeper is off, and the disk of a second hangs, as the operator runs `restore`
on the third. A result is then saved. After a power cut, the third has an empty disk, and the fourth
machine boots late. The cluster may wait, but must not say that there is no such job. In the control
no disk hangs."""

import os
import shutil
import signal
import time

from cases.admin.machines import CONTROL, conclude
from cases.harness.hosts import job, lab, until
from cases.operator.ops import back_up, begin, records
from cases.records.keepers import file_that_reaches, finish, missing, said, start

with lab(4, disk_mib=400) as c:
    start(c)
    backup = back_up(c)
    finish(c, 1)
    time.sleep(3)
    c.kill("h2")
    if not CONTROL:
        c.freeze("h1")
    reply = records(c, "h0", "restore", backup, limit=150)
    file = file_that_reaches(c, ["h0", "h3"])
    if not until(lambda: (s := c.status(file=file)) and len(s["keepers"]) > 1, 40):
        assert not CONTROL, reply
        conclude("rolls-4", "", f"nothing can be saved; the restore gave {said(reply)}")
    id = c.submit(job(c.root / "job"), file=file)
    result = c.result(id, file=file)
    assert result["rc"] == 0 and result["saved"], result

    c.kill("h0", "h3")
    for pid in c.pids("h1"):  # They end as the disk thaws.
        os.kill(pid, signal.SIGKILL)
    if not CONTROL:
        c.freeze("h1", False)
    c.running["h1"].wait()
    shutil.rmtree(c.data("h0"))
    begin(c, "h0", "h1", "h2")
    if not until(c.status, 25, 1):
        begin(c, "h3")
    wrong = missing(c, [(id, result["bits"])], 60)
    conclude("rolls-4", wrong and f"the saved {wrong}", "the saved result is served")
