"""Many users' small jobs run on five nodes. Three nodes get SIGTERM, with a notice of 20 s. The
leader moves one job each half second, so the notice runs out, though the jobs and disks hold under
100 MB.

The nodes must hand everything over, and no job may lose its node as in a power cut. With `control`,
there are 8 jobs in place of 120."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cases.checker.kit import CONTROL, end, nodes, until

JOBS, NOTICE = 8 if CONTROL else 120, 20
with nodes(5, more=("--notice", NOTICE)) as c:
    users = [c.user(f"u{n}") for n in range(-(-JOBS // 4))]
    c.up()
    job = c.job("job", [32, 32, 24], [1, 1, 1], 150000, kind="forward")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: c.submit(job, file=users[n // 4]), range(JOBS)))

    def running():
        return [j for j in (c.status() or {"jobs": []})["jobs"] if j["nodes"] and j["step"]]

    assert until(lambda: len(running()) == JOBS, 40), len(running())
    leaving = sorted(c.nodes, key=c.status()["keepers"].count)[:3]
    there = sum(j["nodes"][0] in leaving for j in running())
    began = time.monotonic()
    for node in leaving:
        c.running[node].send_signal(signal.SIGTERM)
    assert until(lambda: not any(map(c.alive, leaving)), NOTICE + 10)
    took = time.monotonic() - began
    late = [node for node in leaving if "its notice is over" in c.log(node)]
    time.sleep(6)
    causes = [r["cause"] for j in until(c.status, 30)["jobs"] for r in j["recoveries"]]
    moved = sum("drained" in cause for cause in causes)
seen = (
    f"{there} jobs were on the nodes with notice, "
    f"and {moved} moved in {took:.0f} s; {late} ran out of notice"
)
end("checker-5", late, seen)
