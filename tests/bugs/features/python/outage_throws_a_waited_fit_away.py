"""Python waits in `cluster.run(fit)` all along. All 14 machines fall silent; the keepers return
after 10 s, and the others after 55 s. The fit must go on from its saved iterations. With
`control` all return after 10 s."""

import signal
import subprocess
import sys
import time

from cases.audit.kit import CONTROL, long_fit, until, verdict
from cases.harness.cluster import cluster

CALLER = "import adhex, sys; adhex.Cluster(sys.argv[1]).run(sys.argv[2])"
with cluster(14, "256MiB") as c, open(c.root / "said", "w") as said:
    keepers = c.one("status")["keepers"]
    others = [node for node in c.nodes if node not in keepers]
    caller = subprocess.Popen(
        [sys.executable, "-c", CALLER, c.dir / "cluster.toml", long_fit(c.root, (96, 64, 8), 1400)],
        stderr=said,
    )
    try:
        id = until(lambda: c.one("status")["jobs"], 30)[0]["id"]
        saved = len(c.until(id, lambda status: len(status["history"]) > 4)["history"]) - 1
        c.kill(*c.nodes, number=signal.SIGSTOP)
        time.sleep(10)
        c.kill(*keepers, number=signal.SIGCONT)
        time.sleep(0 if CONTROL else 45)
        c.kill(*others, number=signal.SIGCONT)
        time.sleep(15)
        code, lines = c("status", id)
        preview, why = (
            c("result", id, "--preview", "--out", c.root / "preview")[0],
            c.stderr.strip(),
        )
        waits = caller.poll() is None
    finally:
        caller.kill()
    warned = [line for line in (c.root / "said").read_text().splitlines() if "waiting:" not in line]
goes_on = (
    code == 0 and lines[-1]["state"] in ("running", "done") and len(lines[-1]["history"]) > saved
)
verdict(
    not goes_on
    and waits
    and f"the fit had {saved} saved iterations. Its preview now exits with {preview}: {why}. "
    f"Python says: {warned[-1:]}",
    f"the fit kept its {saved} saved iterations",
)
