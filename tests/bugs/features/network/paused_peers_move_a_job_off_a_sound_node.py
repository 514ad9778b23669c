"""A job runs on one node of three. The two others are paused for 4 s, and go on. No link is cut
and the job's node is sound, so it must not be blamed and left. With `five`, two nodes of five are
paused. In the control nothing is paused."""

import signal
import sys
import time

from cases.harness.cluster import cluster, job

with cluster(5 if "five" in sys.argv else 3) as c:
    more = "[resources]\nsave_every=256\n"
    path = job(c.root / "job.toml", "forward", (48, 48, 32), 400000, (1, 1, 1), more=more)
    path.write_text('accept=["all"]\n' + path.read_text())
    id = c.one("submit", path)["id"]
    before = c.until(id, lambda s: s["saved_step"])
    others = [node for node in c.nodes if node not in before["nodes"]]
    paused = [] if "control" in sys.argv else others[:2]
    c.kill(*paused, number=signal.SIGSTOP)
    time.sleep(3.8)
    c.kill(*paused, number=signal.SIGCONT)
    time.sleep(8)
    after = c.one("status", id)
went = [(r["cause"], r["step"], r["saved_step"]) for r in after["recoveries"]]
fails = any("can't reach the disks" in cause for cause, _, _ in went)
print(
    f"embers-1 {'FAILS' if fails else 'holds'}: {paused} were paused. The job was on "
    f"{before['nodes']}, and is on {after['nodes']}; recoveries: {went}"
)
sys.exit(fails)
