"""With `silence_seconds = 10`, a job runs on the leader of three nodes. The two others are paused
for 9 s, which is within the limit, and go on. No link is cut and the job's node is sound, so it
must not be blamed and left. In `control` the limit is the default."""

import re
import signal
import sys
import time

from cases.harness.cluster import cluster, job
from cases.recovery.tools import all_up, verdict

with cluster(3) as c:
    if "control" not in sys.argv:
        c.kill(*c.nodes)
        file = c.dir / "cluster.toml"
        rest = re.sub(r"(?m)^silence_seconds = .*\n", "", file.read_text())
        file.write_text("silence_seconds = 10\n" + rest)
        c.up()
    all_up(c)
    more = "[resources]\nsave_every=256\n"
    path = job(c.root / "job.toml", "forward", (48, 48, 32), 4000000, (1, 1, 1), more=more)
    path.write_text('accept=["all"]\n' + path.read_text())
    started = []
    for _ in c.nodes:  # One for each node.
        started.append(c.until(c.one("submit", path)["id"], lambda s: s["saved_step"]))
    before = next(s for s in started if s["nodes"] == [s["leader"]])
    id = before["id"]
    for other in started:
        if other is not before:
            c.one("cancel", other["id"])
    time.sleep(35)  # A new leader blames no node for three limits.
    others = [node for node in c.nodes if node not in before["nodes"]]
    c.kill(*others, number=signal.SIGSTOP)
    time.sleep(8.8)
    c.kill(*others, number=signal.SIGCONT)
    time.sleep(10)
    after = c.one("status", id)
went = [(r["cause"], r["step"], r["saved_step"]) for r in after["recoveries"]]
verdict(
    not any("can't reach the disks" in cause for cause, _, _ in went),
    f"{others} were paused. The job was on {before['nodes']}, and is on {after['nodes']}; "
    f"recoveries: {went}",
)
