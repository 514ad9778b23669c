"""What these cases share: a local cluster of many nodes, with its data in memory."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from cases.harness.cluster import ADHEX, Cluster

CONTROL = "control" in sys.argv[1:]
now = time.monotonic


def end(name, fails, text):
    print(f"{name} {'FAILS' if fails else 'holds'}: {text}")
    sys.exit(int(bool(fails)))


class Crowd(Cluster):
    def status(self, *id, limit=20):
        code, lines = self("status", *id, "--timeout", limit, limit=limit + 5)
        return lines[-1] if code == 0 else None

    def wait(self, id, test, limit=60, pause=0.1):
        until = now() + limit
        while not ((s := self.status(id)) and test(s)):
            assert now() < until, f"the job did not get there: {json.dumps(s)[:600]}"
            time.sleep(pause)
        return s

    def log(self, node):
        return (self.data(node).parent / "log").read_text(errors="replace")

    def lines(self, *words):
        """Of all nodes' logs, in the order of time."""
        return sorted(
            f"{line} <{node}>"
            for node in self.nodes
            for line in self.log(node).splitlines()
            if any(word in line for word in words)
        )

    def signal(self, node, number):
        """To the node's process alone, if it still runs."""
        for pid in self.pids(node)[:1]:
            os.kill(pid, number)

    def seconds_used(self, *nodes):
        """Of processor time, by the nodes' own processes."""
        ticks = 0
        for pid in [p for n in nodes or self.nodes for p in self.pids(n)[:1]]:
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
                ticks += int(words[11]) + int(words[12])
        return ticks / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def crowd(nodes, memory="1GiB", *more):
    root = Path(tempfile.mkdtemp(prefix="many-", dir="/dev/shm"))
    c = Crowd(root, nodes)
    try:
        c.one(
            "cluster",
            "up",
            "--dir",
            c.dir,
            "--nodes",
            nodes,
            "--threads",
            1,
            "--memory",
            memory,
            *more,
        )
        yield c
    finally:
        c.kill(*c.nodes)
        shutil.rmtree(root, ignore_errors=True)


@contextlib.contextmanager
def spells(c, node, stands, runs, first=0, always=False):
    """The node's process stands and runs by turns, for so many seconds each."""
    over = threading.Event()

    def stall():
        over.wait(first)
        while not over.is_set() and (always or not CONTROL):
            c.signal(node, signal.SIGSTOP)
            over.wait(stands)
            c.signal(node, signal.SIGCONT)
            over.wait(runs)

    (thread := threading.Thread(target=stall)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def slab(path, kind, shape, blocks, steps, dense=True, sigma=0.3, more=""):
    Path(path).write_text(
        f'kind="{kind}"\naccept=["all"]\n[grid]\nshape={list(shape)}\nspacing=0.25\n'
        f"blocks={list(blocks)}\n[time]\ndt=0.03\nsteps={steps}\ndense={str(dense).lower()}\n"
        f"[tissue]\nsigma_l={sigma}\nsigma_t=0.1\n[[beat]]\n"
        + ("observed=10.0\noffset=0\n" if kind != "forward" else "")
        + "stimulus=[{center=[1,1,0],radius=1.5,duration=2,amplitude=0.5}]\n"
        + more
    )
    return path


def ticks(phase, step, steps):
    """The steps that lie behind this place, both ways."""
    return 2 * steps - step if phase == "reverse" else step or 0


def done(s):
    return ticks(s["phase"], s["step"], s["steps"])


def saved(s):
    return ticks(s["saved_phase"], s["saved_step"], s["steps"])


def causes(s):
    return [r["cause"] for r in s["recoveries"]]


class Fleet(Crowd):
    """The keepers n0, n1 and n2 have no memory for jobs. The workers are w0, w1 and so on."""

    def __init__(self, root, fast):
        super().__init__(root, 3)
        self.fast, self.children, self.ports, self.options = fast, {}, {}, {}
        low, high = map(int, os.environ.get("ADHEX_PORTS", "16384-32767").split("-"))
        self.unused = iter(range(low, high - 2, 3))

    def data(self, node):
        return (self.fast if node[0] == "w" else self.dir / "nodes") / node / "data"

    def free_port(self):
        for port in self.unused:
            try:
                for offset in range(3):
                    with socket.socket() as s:
                        s.bind(("0.0.0.0", port + offset))
                return port
            except OSError:
                continue
        raise RuntimeError("no port is free")

    def launch(self, node, memory=None):
        if node not in self.ports:
            self.nodes.append(node)
            self.ports[node], self.options[node] = self.free_port(), memory
            self.data(node).parent.mkdir()
        with open(self.data(node).parent / "log", "a") as log:
            self.children[node] = subprocess.Popen(
                [
                    ADHEX,
                    "node",
                    "--name",
                    node,
                    "--data",
                    self.data(node),
                    "--threads",
                    "1",
                    "--memory",
                    self.options[node],
                    "--address",
                    f"127.0.0.1:{self.ports[node]}",
                ],
                env=self.env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self.data(node).parent / "pid").write_text(str(self.children[node].pid))

    def whole(self, limit=90):
        until = now() + limit
        while True:
            s = self.status()
            if s and sum(n["state"] == "up" for n in s["nodes"]) == len(self.nodes):
                return s
            assert now() < until, "the cluster did not start"
            time.sleep(0.5)

    @contextlib.contextmanager
    def share(self, node, part, alone=False):
        """The node, `alone` or with its etcd, gets so much of one core, in short slices."""
        group = Path(f"/sys/fs/cgroup/cpu/many-{os.getpid()}-{node}")
        version_2 = not group.parent.is_dir()
        group = group.parent.with_name(group.name) if version_2 else group
        period = max(20_000, int(1000 / part))
        group.mkdir()
        try:
            if version_2:
                (group / "cpu.max").write_text(f"{int(period * part)} {period}")
            else:
                (group / "cpu.cfs_period_us").write_text(str(period))
                (group / "cpu.cfs_quota_us").write_text(str(int(period * part)))
            for pid in self.pids(node)[: 1 if alone else None]:
                (group / "cgroup.procs").write_text(str(pid))
            yield
        finally:
            for pid in (group / "cgroup.procs").read_text().split():
                with contextlib.suppress(OSError):
                    (group.parent / "cgroup.procs").write_text(pid)
            group.rmdir()


@contextlib.contextmanager
def fleet(workers, memory="3GiB"):
    root = Path(tempfile.mkdtemp(prefix="many-"))
    c = Fleet(root, Path(tempfile.mkdtemp(prefix="many-", dir="/dev/shm")))
    try:
        c.one("cluster", "up", "--dir", c.dir, "--nodes", 3, "--threads", 1, "--memory", "1KiB")
        for i in range(workers):
            c.launch(f"w{i}", memory)
            time.sleep(0.02)
        c.whole()
        yield c
    finally:
        c.kill(*c.nodes)
        for child in c.children.values():
            child.wait()
        shutil.rmtree(root, ignore_errors=True)
        shutil.rmtree(c.fast, ignore_errors=True)


def judge_spells(name, c, job, stands, runs, limit=50):
    """The job must leave a machine that stalls so, or have 85% of its pace."""

    def pace(seconds):
        first, began = c.status(id), now()
        time.sleep(seconds)
        last = c.status(id)
        assert last["state"] == "running", "the job ended too soon"
        return (done(last) - done(first)) / (now() - began), last

    id = c.one("submit", job)["id"]
    c.wait(id, lambda s: s["step"])
    time.sleep(3)
    calm, s = pace(6)
    assert 1 < len(s["nodes"]) < len(c.nodes) - 1, f"the job is on {s['nodes']}"
    node = [n for n in s["nodes"] if n != s["slowest_node"]][-1]
    shares, began = [], now()
    with spells(c, node, stands, runs):
        while now() < began + limit:
            rate, s = pace(10)
            shares.append(f"{rate / calm:.0%}")
            if node not in s["nodes"] or rate > 0.85 * calm:
                end(name, False, f"the job is on {s['nodes']}, at {', '.join(shares)} of its pace")
        whole = c.status()
    note = next(n["note"] for n in whole["nodes"] if n["name"] == node)
    idle = sum(not n["jobs"] for n in whole["nodes"])
    end(
        name,
        True,
        f"after {now() - began:.0f} s the job is still on {node}, in epoch {s['epoch']}, beside "
        f"{idle} idle nodes. It had {', '.join(shares)} of its pace. The node's note is {note!r}",
    )


@contextlib.contextmanager
def restarting(c, node, lives=0.3, rests=0.8, always=False):
    """The node's process is started and killed again and again, as under `Restart=always`."""
    over, deaths = threading.Event(), []

    def loop():
        while not over.is_set() and (always or not CONTROL):
            c("cluster", "restart-node", node, "--dir", c.dir, limit=20)
            over.wait(lives)
            c.kill(node)
            deaths.append(now())
            over.wait(rests)

    (thread := threading.Thread(target=loop)).start()
    try:
        yield deaths
    finally:
        over.set()
        thread.join()


def movie(path, frames, beats=1):
    """A forward job of 512 blocks."""
    head, beat = (
        slab(path, "forward", (128, 64, 1), (32, 16, 1), 4 * frames).read_text().split("[[beat]]\n")
    )
    beat = "[[beat]]\nsnapshot_interval=0.12\n" + beat
    path.write_text(head + "".join(beat.replace("[1,1,0]", f"[{1 + i},1,0]") for i in range(beats)))
    return path


def judge_release(name, c, job, node, limit=45):
    """The job's result must be released while that machine keeps restarting."""
    id = c.one("submit", job)["id"]
    c.wait(id, lambda s: s["fraction_done"] > 0.7, 150, 0.5)
    with restarting(c, node) as deaths:
        s = c.wait(id, lambda s: s["stage"] == "finishing" or s["released"], 100, 0.5)
        assert CONTROL or len(deaths) > 1, "the job outran the fault"
        computed = now()
        s = c.wait(id, lambda s: s["released"] or now() > computed + limit, 2 * limit, 0.5)
        waited = now() - computed
    assert node not in s["nodes"] and s["epoch"] == 1, s
    if s["released"]:
        end(name, s["state"] != "done", f"it was {s['state']} {waited:.0f} s after its last step")
    stopped = now()
    later = c.wait(id, lambda s: s["released"] or now() > stopped + 30, 60, 0.5)
    end(
        name,
        True,
        f"{waited:.0f} s after its last step the job is not released, and shows the saved step "
        f"{s['saved_step']} of {s['steps']} and the warnings {s['warnings']}. {node} died "
        f"{len(deaths)} times. {now() - stopped:.0f} s after it stayed down, the job is "
        f"{later['state']}",
    )


def pin(c, node, cores):
    for pid in c.pids(node):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread), cores)
