"""A node starts under a `ulimit -u` that is too low for its threads. It must serve, or exit with an
error. Root has no such limit, so the case runs the node under an unused user id."""

import os
import resource
import subprocess
import tempfile
import time
from pathlib import Path

from cases.harness.cluster import ADHEX, Cluster, family
from cases.suspects.kit import CONTROL, verdict

USER = 600_000 + os.getpid()
with tempfile.TemporaryDirectory() as name:
    c, seen = Cluster(Path(name), 1), {}
    c.one("cluster", "up", "--dir", c.dir, "--nodes=1", "--threads=1")
    c.one("cluster", "down", "--dir", c.dir)
    subprocess.run(["chown", "-R", str(USER), name], check=True)
    for limit in [1000] if CONTROL else [3, 6, 10, 14, 20]:
        with open(c.root / "log", "w") as log:
            node = subprocess.Popen(
                [ADHEX, "node", "--name=n0", "--data", c.data("n0"), "--threads=4"],
                env=c.env,
                user=USER,
                stderr=log,
                preexec_fn=lambda n=limit: resource.setrlimit(resource.RLIMIT_NPROC, (n, n)),
            )
        time.sleep(3)
        serves = node.poll() is None and c("status", "--timeout=15")[0] == 0
        said = (c.root / "log").read_text()
        if serves or node.poll() is not None:
            seen[limit] = "serves" if serves else f"exits with {node.returncode}"
        else:
            seen[limit] = "complains" if "unavailable" in said else "hangs"
        print(limit, seen[limit], repr(said[-160:]))
        for pid in family(node.pid) if node.poll() is None else []:
            os.kill(pid, 9)
        node.wait()
verdict("hangs" in seen.values(), f"by `ulimit -u`: {seen}")
