"""A throw-away local cluster for the cases. ADHEX names the program."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

ADHEX = os.environ["ADHEX"]


def job(
    path,
    kind="gradient",
    shape=(12, 10, 8),
    steps=100,
    blocks=(2, 1, 1),
    sigma=0.3,
    observed=10.0,
    more="",
):
    Path(path).write_text(
        f'kind="{kind}"\n[grid]\nshape={list(shape)}\nspacing=0.25\nblocks={list(blocks)}\n'
        f"[time]\ndt=0.03\nsteps={steps}\n"
        f"[tissue]\nsigma_l={json.dumps(sigma)}\nsigma_t=0.1\n[[beat]]\n"
        f"observed={json.dumps(observed)}\n"
        "stimulus=[{center=[1,1,1],radius=1.2,duration=2,amplitude=0.5}]\n" + more
    )
    return path


def fit(iterations):
    return (
        f'[fit]\nparameters=["sigma_l"]\nbounds={{sigma_l=[0.05,0.4]}}\niterations={iterations}\n'
    )


def family(pid):
    try:
        return [pid] + [
            int(c)
            for t in Path(f"/proc/{pid}/task").iterdir()
            for c in (t / "children").read_text().split()
        ]
    except OSError:
        return []


def mib(pid, field="VmRSS"):
    try:
        return (
            next(int(x.split()[1]) for x in open(f"/proc/{pid}/status") if x.startswith(field))
            / 1024
        )
    except (OSError, StopIteration):
        return 0


class Cluster:
    def __init__(self, root, nodes):
        self.root, self.dir, self.nodes = root, root / "c", [f"n{i}" for i in range(nodes)]
        self.env = {**os.environ, "ADHEX_CLUSTER": str(self.dir / "cluster.toml")}

    def start(self, *words):
        return subprocess.Popen(
            [ADHEX, *map(str, words), "--json"],
            env=self.env,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )

    def __call__(self, *words, limit=120):
        """The exit code (None after `limit` seconds), and the JSON lines."""
        process = self.start(*words)
        try:
            out, self.stderr = process.communicate(timeout=limit)
        except subprocess.TimeoutExpired:
            process.kill()
            self.stderr = process.communicate()[1]
            return None, []
        return process.returncode, [json.loads(x) for x in out.splitlines() if x.startswith("{")]

    def one(self, *words, **options):
        code, lines = self(*words, **options)
        assert code == 0, (words, code, lines, self.stderr[-500:])
        return lines[-1]

    def up(self, limit=120):
        return self("cluster", "up", "--dir", self.dir, limit=limit)

    def data(self, node):
        return self.dir / "nodes" / node / "data"

    def pids(self, node):
        """The node's process, then its etcd's."""
        try:
            pid = int((self.data(node).parent / "pid").read_text())
            return (
                family(pid)
                if str(self.data(node)) in Path(f"/proc/{pid}/cmdline").read_text()
                else []
            )
        except (OSError, ValueError):
            return []

    def kill(self, *nodes, number=signal.SIGKILL):
        for pid in [p for n in nodes for p in self.pids(n)]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        time.sleep(0.2)

    def until(self, id, test, limit=120):
        end = time.time() + limit
        while not test(status := self.one("status", id)):
            assert time.time() < end, status
            time.sleep(0.05)
        return status


@contextlib.contextmanager
def cluster(nodes=3, memory="1GiB"):
    root = Path(tempfile.mkdtemp(prefix="case-"))
    c = Cluster(root, nodes)
    try:
        c.one("cluster", "up", "--dir", c.dir, "--nodes", nodes, "--threads", 1, "--memory", memory)
        yield c
    finally:
        c.kill(*c.nodes)
        shutil.rmtree(root, ignore_errors=True)
