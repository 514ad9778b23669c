"""Something else fills one disk of three. Then all nodes restart, as after a power cut. The
cluster restarts with one disk that is empty or damaged, so it must with one that is full, and
give back a saved result. With the word `control`, that disk is emptied instead."""

import shutil
import subprocess
import sys
import time

from cases.harness.hosts import job, lab, until
from cases.known.kit import end

with lab(3, disk_mib=512) as c:
    c.up()
    id = c.submit(job(c.root / "job"))
    before = c.result(id)["bits"]
    time.sleep(3)
    c.kill(*c.nodes)
    if "control" in sys.argv:
        shutil.rmtree(c.data("h2"))
    else:
        c.fill("h2")
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={c.disk('h2')}/rest", "bs=1k"], capture_output=True
        )
    for node in c.nodes:
        c.start(node)
    until(c.status, 60)
    reply = c.result(id, limit=15)
    said = (
        f"h2 "
        f"{'runs' if c.alive('h2') else 'has ended: ' + c.log('h2').split(':')[-1].strip()}; "
        + str(c("status", "--timeout", 3)["out"][-1].get("error", "the cluster serves"))
    )
end([f"60 s after the restart {said}"] * (reply.get("bits") != before), said)
