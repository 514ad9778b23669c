"""What the operator's cases share. It builds on records/keepers.py, and needs what
that needs."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cases.harness import hosts
from cases.harness.hosts import ADHEX, go_private, sh, until
from cases.records.keepers import missing, settle

NEW, CONTROL = ADHEX, "control" in sys.argv
os.environ["ADHEX_ACCEPT"] = "all"


def use(program):
    """Nodes that start from now on, and commands, are this program."""
    hosts.ADHEX = program


def old_program(commit="dd6227b"):
    """`./run test cases` builds it."""
    program = os.path.abspath(f"build-old/{commit}/build/bin/adhex")
    if not os.path.exists(program):
        sys.exit(f"there is no {program}")
    return program


def stop(c, *nodes):
    """SIGTERM to these nodes, or to all."""
    c.kill(*(nodes or [n for n in c.nodes if c.alive(n)]), number=signal.SIGTERM)


def begin(c, *nodes):
    for node in nodes or c.nodes:
        c.start(node)


def records(c, host, *words, limit=90):
    return c("records", *words, "--data", c.data(host), at=host, limit=limit)


def back_up(c, name="records.bak"):
    reply = records(c, settle(c)["keepers"][0], "backup", c.root / name)
    assert reply["rc"] == 0, reply
    return c.root / name


def take_out(c, host):
    """As operating.md says: drain, wait until status shows it drained, stop, forget."""
    c.one("cluster", "drain", host)

    def drained():
        return [
            n
            for n in (c.status() or {"nodes": []})["nodes"]
            if n["name"] == host and "drained" in n["note"]
        ]

    assert until(drained, 90), ("it was not drained", c.status())
    stop(c, host)
    c.one("cluster", "forget", host)
    c.nodes.remove(host)


def wrong_ones(c, jobs, limit=20):
    """What is wrong with each of these (id, bits) that does not come back."""
    return [wrong for one in jobs if (wrong := missing(c, [one], limit))]


class Rehearsal:
    """`adhex cluster up` in `folder`, on the loopback of a private network namespace."""

    def __init__(self, root):
        self.root, self.folder, self.pids = root, root / "lab", set()

    def __call__(self, *words, limit=70):
        try:
            done = subprocess.run(
                [ADHEX, *map(str, words), "--json"],
                capture_output=True,
                text=True,
                timeout=limit,
                env={**os.environ, "ADHEX_CLUSTER": str(self.folder / "cluster.toml")},
            )
        except subprocess.TimeoutExpired:
            return {"rc": None, "out": [], "err": f"no answer in {limit} s"}
        return {
            "rc": done.returncode,
            "out": [json.loads(x) for x in done.stdout.splitlines()],
            "err": done.stderr,
        }

    def up(self):
        reply = self("cluster", "up", "--dir", self.folder, "--threads", 1, "--memory", "256MiB")
        self.pids |= {int(file.read_text()) for file in self.folder.glob("nodes/*/pid")}
        return reply

    def down(self):
        return self("cluster", "down", "--dir", self.folder)

    def result(self, id, limit=20):
        return self("result", id, "--out", Path(tempfile.mkdtemp(dir=self.root)), limit=limit)

    def kill(self):
        """Every node that it has ever started."""
        for pid in self.pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        time.sleep(1)


@contextlib.contextmanager
def rehearsal():
    go_private()
    sh("ip", "link", "set", "lo", "up")
    made = Rehearsal(Path(tempfile.mkdtemp(prefix="st-")))
    try:
        yield made
    finally:
        made.kill()
        shutil.rmtree(made.root, ignore_errors=True)
