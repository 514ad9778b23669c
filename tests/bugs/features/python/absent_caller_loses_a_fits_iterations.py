"""The caller of cluster.run(fit) is away for half a minute, as in a network outage or under
Ctrl-Z. The fit's saved iterations must survive its return: no job may begin again from iteration
0 while the first one's preview is deleted. In the control it is away for 5 s."""

import signal
import time

import numpy as np
from cases.clients.desk import CONTROL, end, python, times, verdict
from cases.harness.cluster import cluster, fit, job

CALLER = "adhex.Cluster(sys.argv[1]).run(sys.argv[2])"
with cluster(3) as c:
    shape = (32, 32, 12)
    np.save(c.root / "lat.npy", times(shape, 0.5) * (1 + 0.1 * np.sin(np.indices(shape)[1] / 4)))
    file = job(
        c.root / "fit.toml",
        "fit",
        shape,
        1000,
        (1, 1, 1),
        observed="lat.npy",
        more=fit(5000) + "coarse=false\nsmoothness=0\n",
    )
    file.write_text('accept="all"\n' + file.read_text())
    caller = python(CALLER, c.dir / "cluster.toml", file)

    def iterations():
        """By id, of each job that the cluster has."""
        ids = {one["id"] for one in c.one("status")["jobs"]} | {
            one["id"] for one in c("results")[1]
        }
        found = {}
        for id in sorted(ids):
            code, lines = c(
                "result", id, "--preview", "--out", c.root / f"preview-{time.time_ns()}"
            )
            found[id] = lines[-1]["history"][-1]["iteration"] if code == 0 else 0
        return found

    try:
        while not (jobs := c.one("status")["jobs"]):
            assert caller.poll() is None, caller.communicate()
            time.sleep(0.05)
        first = jobs[0]["id"]
        c.until(first, lambda status: len(status["history"]) > 5)
        caller.send_signal(signal.SIGSTOP)
        deadline = time.time() + (5 if CONTROL else 40)
        while time.time() < deadline and c.one("status", first)["state"] == "running":
            time.sleep(0.5)
        state = c.one("status", first)["state"]
        assert state != "done", "the fit was too short"
        saved = max(iterations().values())
        caller.send_signal(signal.SIGCONT)
        time.sleep(1.5)
        after = iterations()
    finally:
        end(caller)
lost = max(after.values(), default=0) < saved
verdict(
    [
        f"job {first} was {state} with {saved} saved iterations; 1.5 s after its caller is back, "
        f"the cluster's jobs have {after}"
    ]
    * lost,
    f"the {saved} saved iterations are kept",
)
