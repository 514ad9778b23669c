"""As nurses-2, but the plug-in gives up with _exit(1). Ana's job must still be served. In the
control the plug-in calls exit(1)."""

import tempfile
import time

from cases.bounds.kit import forward
from cases.harness.cluster import cluster
from cases.nurses.kit import BAD_DT, use_crashing_plugin
from cases.suspects.kit import CONTROL, user, verdict

with tempfile.TemporaryDirectory() as name:
    use_crashing_plugin(name, how="std::exit(1)" if CONTROL else "::_exit(1)")
    with cluster(5) as c:
        del c.env["CRASH_FLAG"]
        ana, ben = user(c, "ana"), user(c, "ben")
        steps = {"dt": BAD_DT, "steps": 100, "dense": True}
        job = forward(c.root / "ben.json", [12, 10, 8], model={"name": "fitzhugh"}, time=steps)
        c("submit", job, *ben, limit=20)
        time.sleep(25)
        job = forward(c.root / "ana.json", [12, 10, 8], steps=100)
        code, _ = c("run", job, "--out", c.root / "out", *ana, limit=60)
        alive = sum(bool(c.pids(node)) for node in c.nodes)
verdict(
    code != 0,
    f"{alive} of 5 nodes are left, and Ana's job {'ended' if code == 0 else 'was not served'}",
)
