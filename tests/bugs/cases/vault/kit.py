"""A rehearsal cluster with an archive, whose nodes are started one by one. ADHEX names the
program."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

ADHEX, CONTROL = os.environ["ADHEX"], "control" in sys.argv
os.environ["ADHEX_ACCEPT"] = "all"
BALL = {"center": [0, 0, 0], "radius": 1.2, "duration": 2, "amplitude": 0.5}


def until(test, limit=60, pause=0.2):
    end = time.monotonic() + limit
    while not (value := test()) and time.monotonic() < end:
        time.sleep(pause)
    return value


def free_ports():
    """The first of three in a row."""
    low, high = map(int, os.environ.get("ADHEX_PORTS", "16384-32767").split("-"))
    while True:
        first = random.randrange(low, high - 2)
        with contextlib.suppress(OSError):
            for port in range(max(low, first - 2), first + 3):
                socket.create_server(("127.0.0.1", port)).close()
            return first


def conclude(wrong, right):
    name = Path(sys.argv[0]).stem
    print(f"{name} FAILS: {wrong}" if wrong else f"{name} holds: {right}", flush=True)
    sys.exit(1 if wrong else 0)


def job(folder, kind="gradient", seed=0, shape=(16, 12, 4), steps=400, blocks=(2, 2, 1), **fit):
    folder.mkdir(parents=True)
    x, y, _ = 0.25 * np.indices(shape)
    noise = np.random.default_rng(seed).normal(0, 0.1, shape)
    np.save(folder / "times.npy", np.hypot(x / 0.5, y / 0.3) + noise)
    keys = {
        "kind": kind,
        "accept": ["all"],
        "grid": {"spacing": 0.25, "blocks": list(blocks)},
        "time": {"dt": 0.025, "steps": steps},
        "tissue": {"sigma_l": 0.25, "sigma_t": 0.1},
        "beat": [{"observed": "times.npy", "stimulus": [BALL]}],
    }
    if kind == "fit":
        keys["fit"] = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.02, 0.6]}, **fit}
    (folder / "job.json").write_text(json.dumps(keys))
    return folder / "job.json"


def long_fit(folder, seed=0, iterations=5000):
    return job(
        folder, "fit", seed, (32, 24, 4), 2000, iterations=iterations, smoothness=0, pinned=True
    )


class Lab:
    """With `mounts`, each node has a mount namespace, and mounts the shared folder itself."""

    def __init__(self, root, nodes, archive, program, mounts, name="c"):
        self.root, self.dir, self.program, self.mounts = root, root / name, program, mounts
        self.file, self.nodes = self.dir / "cluster.toml", [f"n{i}" for i in range(nodes)]
        self.shared, self.server, self.running = root / "shared", root / "server", {}
        self.archive, self.added, self.memory = self.shared / "archive", {}, "512MiB"
        more = ["--archive", self.archive] if archive else []
        try:
            self.one("cluster", "up", "--dir", self.dir, "--nodes", nodes, "--threads", 1, *more)
        finally:
            self("cluster", "down", "--dir", self.dir)
        if mounts and not self.server.exists():
            self.shared.rename(self.server)
            self.shared.mkdir()

    def data(self, node):
        return self.dir / "nodes" / node / "data"

    def log(self, node):
        return (self.data(node).parent / "log").read_text()

    def view(self, mounted=True):
        mount = f"mount --bind {self.server} {self.shared}; " * mounted
        return ["unshare", "-m", "sh", "-c", mount + 'exec "$@"', "-"] * self.mounts

    def mount(self, node, on=True):
        words = ["mount", "--bind", self.server] if on else ["umount", "-l"]
        pid = str(self.running[node].pid)
        subprocess.run(["nsenter", "-m", "-t", pid, *words, self.shared], check=True)

    def put_archive_on_a_disk(self):
        """For leave_room(). The nodes must be off, and the case in namespaces of its own."""
        self.shared.rename(old := self.root / "before")
        self.shared.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "archive", self.shared], check=True)
        shutil.copytree(old, self.shared, dirs_exist_ok=True)

    def leave_room(self, size):
        """On the archive's disk, in bytes."""
        size += shutil.disk_usage(self.shared).used
        subprocess.run(["mount", "-o", f"remount,size={size}", self.shared], check=True)

    def start(self, *nodes, mounted=True, more=()):
        for node in nodes or self.nodes:
            words = [*self.view(mounted), self.program, "node", "--cluster", self.file]
            words += ["--name", node, "--data", self.data(node), "--threads=1"]
            words += self.added.get(node, [f"--memory={self.memory}"])
            with open(self.data(node).parent / "log", "a") as log:
                self.running[node] = subprocess.Popen(
                    [*words, *more], stdout=log, stderr=log, start_new_session=True
                )

    def add(self, node, memory="512MiB"):
        """A machine that cluster.toml does not list."""
        self.data(node).parent.mkdir()
        self.added[node] = [f"--memory={memory}", f"--address=127.0.0.1:{free_ports()}"]
        self.nodes.append(node)
        self.start(node)

    def kill(self, *nodes, number=signal.SIGKILL):
        ended = [self.running.pop(node) for node in nodes or list(self.running)]
        for process in ended:
            with contextlib.suppress(ProcessLookupError):
                (os.killpg if number == signal.SIGKILL else os.kill)(process.pid, number)
        for process in ended:
            process.wait()
        time.sleep(0.3)

    def stop(self, *nodes):
        self.kill(*nodes, number=signal.SIGTERM)

    def destroy(self, *nodes):
        self.kill(*nodes)
        for node in nodes or self.nodes:
            shutil.rmtree(self.data(node))

    def spawn(self, *words):
        return subprocess.Popen(
            [*self.view(self.server.exists()), self.program, *map(str, words), "--json"],
            env={**os.environ, "ADHEX_CLUSTER": str(self.file)},
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )

    def __call__(self, *words, limit=90):
        """The exit code (None after `limit` seconds), the last JSON line, and the end of stderr."""
        process = self.spawn(*words)
        try:
            (out, err), code = process.communicate(timeout=limit), process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            (out, err), code = process.communicate(), None
        lines = [json.loads(x) for x in out.splitlines() if x.startswith("{")]
        return code, lines[-1] if lines else {}, err[-500:]

    def one(self, *words, **options):
        code, said, err = self(*words, **options)
        assert code == 0, (words, code, said, err)
        return said

    def status(self, *id):
        code, said, _ = self("status", *id, "--timeout", 5)
        return said if code == 0 else None

    def whole(self, limit=90):
        """Waits until all running nodes are up, with all keepers."""

        def look():
            s = self.status()
            up = s and {n["name"] for n in s["nodes"] if n["state"] == "up"}
            return s and up >= set(self.running) and len(s["keepers"]) >= min(3, len(up)) and s

        status = until(look, limit)
        assert status, self("status", "--timeout", 5)
        return status

    def lead_by(self, *wanted):
        """Restarts leaders until one of these leads."""
        while (old := self.whole()["leader"]) not in wanted:
            self.stop(old)
            until(lambda: (s := self.status()) and s["leader"] != old)
            self.start(old)
            until(lambda: "keeper" not in str(self.whole()["warnings"]))

    def catch_up(self, limit=60):
        return until(lambda: (s := self.status()) and s["archive"]["jobs_behind"] == 0 and s, limit)

    def submit(self, path, *words):
        return self.one("submit", path, *words)["id"]

    def result(self, id, *words, limit=90):
        """The digest, or what went wrong."""
        out = Path(tempfile.mkdtemp(dir=self.root)) / "out"
        code, said, err = self("result", id, "--out", out, *words, limit=limit)
        shutil.rmtree(out.parent)
        return said["digest"] if code == 0 else f"exit {code}: {said.get('error', err)}"

    def records(self, *words, on=None):
        return self("records", *words, "--data", self.data(on or self.whole()["leader"]))

    def bring_back(self):
        """Loses every machine, and follows the manual's steps."""
        self.destroy()
        self.start()
        code, said, err = self.records("restore", "--archive")
        assert code == 0, (said, err)
        self.whole()
        return said

    def entries(self, id):
        root = self.server / "archive" if self.mounts else self.archive
        return sorted(p.name for p in root.glob(f"cluster/*/{int(id):012}-*/*.entry"))


@contextlib.contextmanager
def lab(nodes=3, archive=True, program=ADHEX, mounts=False, memory="512MiB"):
    root, made = Path(tempfile.mkdtemp(prefix="vault-")), None
    try:
        made = Lab(root, nodes, archive, program, mounts)
        made.memory = memory
        made.start()
        made.whole()
        yield made
    finally:
        if made:
            made.kill()
            if made.shared.is_mount():
                subprocess.run(["umount", "-l", made.shared], check=True)
        if not os.environ.get("KEEP"):
            shutil.rmtree(root, ignore_errors=True)
