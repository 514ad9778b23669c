"""What the core's cases share."""

import contextlib
import logging
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import adhex

logging.getLogger("adhex").setLevel(logging.ERROR)
CONTROL = "control" in sys.argv[1:]


def await_status(future, test):
    """The first status of an unfinished job that passes the test. Raises if the job ends first."""
    while (status := future.status())["state"] in ("queued", "running"):
        if test(status):
            return status
        time.sleep(0.002)
    raise RuntimeError("the job ended before the moment came")


@contextlib.contextmanager
def lasting_cluster(nodes):
    """Yields a cluster of one-thread nodes, and a function that kills one of them by its name."""
    with tempfile.TemporaryDirectory(prefix="engine-") as root:

        def command(*words):
            words = [os.environ["ADHEX"], "cluster", *words, "--dir", root]
            subprocess.run(words, check=True, capture_output=True)

        def kill(name):
            os.kill(int(Path(root, "nodes", name, "pid").read_text()), signal.SIGKILL)

        try:
            command("up", "--nodes", str(nodes), "--threads", "1")
            with adhex.Cluster(Path(root, "cluster.toml")) as cluster:
                yield cluster, kill
        finally:
            command("down")


def end(name, fails, seen):
    print(f"{name} {'FAILS' if fails else 'holds'}: {seen}")
    sys.exit(int(bool(fails)))
