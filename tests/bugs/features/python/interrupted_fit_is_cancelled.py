"""Ctrl-C in `cluster.run(fit)` on a lasting cluster stops the fit, and the exception says where
its result is kept. It must be there. The only node that can hold the fit stalls for 70 s just
then, so the stop takes as long as that of a large fit. With `control` it does not stall."""

import os
import re
import signal
import subprocess
import sys
import time

from cases.audit.kit import CONTROL, long_fit, until, verdict
from cases.harness.cluster import ADHEX, cluster

CALLER = (
    "import adhex, signal, sys; signal.signal(signal.SIGINT, signal.default_int_handler); "
    "adhex.Cluster(sys.argv[1]).run(sys.argv[2])"
)
with cluster(3, "1MiB") as c, open(c.root / "said", "w") as said:
    port = int(os.environ.get("ADHEX_PORTS", "16384-32767").split("-")[1]) - 3
    worker = subprocess.Popen(
        [
            ADHEX,
            "node",
            "--cluster",
            c.dir / "cluster.toml",
            "--name",
            "large",
            "--address",
            f"127.0.0.1:{port}",
            "--data",
            c.root / "large",
            "--threads",
            "1",
            "--memory",
            "1GiB",
        ],
        stderr=subprocess.DEVNULL,
    )
    caller = None
    try:
        assert until(lambda: len(c.one("status")["nodes"]) == 4, 30)
        caller = subprocess.Popen(
            [
                sys.executable,
                "-c",
                CALLER,
                c.dir / "cluster.toml",
                long_fit(c.root, (64, 48, 8), 1000),
            ],
            stderr=said,
        )
        id = until(lambda: c.one("status")["jobs"], 30)[0]["id"]
        c.until(id, lambda status: len(status["history"]) > 3)
        if not CONTROL:
            worker.send_signal(signal.SIGSTOP)
        caller.send_signal(signal.SIGINT)
        time.sleep(0 if CONTROL else 70)
        worker.send_signal(signal.SIGCONT)
        caller.wait(100)
        code, why = (
            c("result", id, "--out", c.root / "result")[0],
            c.stderr.strip().splitlines()[-1:],
        )
    finally:
        for process in filter(None, (caller, worker)):
            process.kill()
            process.wait()
    told = re.search(r"adhex kept.*", (c.root / "said").read_text())
verdict(
    code != 0 and f"Python said '{told and told[0]}', but `result` exits with {code}: {why}",
    "the stopped fit's result is kept",
)
