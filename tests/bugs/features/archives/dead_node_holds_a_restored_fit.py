"""Four machines share one sound archive. All their disks are set back to a snapshot, and one
machine, no keeper, does not come up. `status` says to run `records restore --archive`, and the
operator does. The restored fit must resume from its archived iteration, since three machines see
that folder and have room. In `control` all four machines come up."""

import shutil
import subprocess
import time

from cases.vault.kit import CONTROL, conclude, job, lab, long_fit, until

with lab(4) as c:
    c.result(c.submit(job(c.root / "first")))
    assert c.catch_up()
    keepers = c.whole()["keepers"]
    c.kill()
    subprocess.run(["cp", "-a", c.dir / "nodes", c.root / "snapshot"], check=True)
    c.start()
    c.whole()
    fit = c.submit(long_fit(c.root / "fit"))
    assert until(lambda: "iteration" in c.status(fit)["archive"]["has"])
    for seed in 1, 2, 3:
        c.result(c.submit(job(c.root / str(seed), seed=seed), "--queue", "other"))
        time.sleep(3)  # Each gets a head.
    c.kill()
    shutil.rmtree(c.dir / "nodes")
    (c.root / "snapshot").rename(c.dir / "nodes")
    c.start(*(c.nodes if CONTROL else keepers))
    assert until(lambda: "restore --archive" in str(c.whole()["warnings"]))
    assert c.records("restore", "--archive")[0] == 0
    c.whole()
    resumed = until(lambda: (c.status(fit) or {}).get("state") == "running", 120)
    waits, warnings = c.status(fit)["waits_for"], c.status()["warnings"]
conclude(
    not resumed and f"after 120 s the fit still waits for {waits}; warnings {warnings}",
    "the restored fit runs",
)
