"""Nodes that are listed as HOST:PORT are started at their listed addresses, but with `--name HOST`.
They must serve, or be refused. The control gives the listed names."""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from cases.harness.cluster import ADHEX, Cluster
from cases.suspects.kit import CONTROL, until, verdict

PORT = int(os.environ.get("ADHEX_PORTS", "27460").split("-")[0])
hosts = {f"127.0.0.{i + 1}": PORT + 3 * i for i in range(3)}
with tempfile.TemporaryDirectory() as name, open(Path(name) / "log", "w") as log:
    c = Cluster(Path(name), 0)
    c.one(
        "cluster", "init", "--dir", c.dir, "--hosts", ",".join(f"{h}:{p}" for h, p in hosts.items())
    )
    nodes = [
        subprocess.Popen(
            [
                ADHEX,
                "node",
                "--name",
                f"{host}-{port}" if CONTROL else host,
                "--threads=1",
                "--address",
                f"{host}:{port}",
                "--data",
                c.root / host,
            ],
            env=c.env,
            stderr=log,
        )
        for host, port in hosts.items()
    ]
    try:
        time.sleep(2)
        serves = until(lambda: c("status", "--timeout=10")[0] == 0, 45)
        running = sum(node.poll() is None for node in nodes)
        said = c("status", "--timeout=3")[1][-1].get("error", "it serves")
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()
    print(repr((c.root / "log").read_text()[-500:]))
verdict(running and not serves, f"{running} nodes run, and `status` says: {said}")
