"""A real Slurm in network namespaces, and the manual's script on it."""

import json
import os
import re
import subprocess
import textwrap
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from cases.bounds.kit import BALL
from cases.known.kit import ADHEX, scratch

HERE = Path(__file__).resolve().parent
MANUAL = (HERE.parents[3] / "docs/slurm.md").read_text()


def listing(language):
    return textwrap.dedent(re.search(rf"```{language}\n(.*?) *```", MANUAL, re.DOTALL)[1])


class Slurm:
    def __init__(self, root):
        self.root, self.home = root, root / "home"
        self.id = None

    def call(self, verb, *words):
        command = [HERE / "one_host_slurm.sh", verb, self.root, *words]
        return subprocess.check_output(command, text=True).strip()

    def __call__(self, *words):
        return self.call("on", "head", *words)

    def write_job(self, kind, shape, blocks, steps, **more):
        """Gives a process that writes its result to `undisturbed`."""
        x, y, _ = 0.25 * np.indices(shape)
        noise = np.random.default_rng(0).normal(0, 0.1, shape)
        np.save(self.home / "times.npy", np.hypot(x / 0.5, y / 0.3) + noise)
        keys = {
            "kind": kind,
            "accept": ["all"],
            "grid": {"spacing": 0.25, "blocks": blocks},
            "time": {"dt": 0.025, "steps": steps, "dense": True},
            "tissue": {"sigma_l": 0.25, "sigma_t": 0.1},
            "beat": [{"observed": "times.npy", "stimulus": [BALL]}],
        }
        (self.home / "job.json").write_text(json.dumps(keys | more))
        words = [ADHEX, "run", "job.json", "--out=undisturbed", "--threads=2"]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        return subprocess.Popen(words, cwd=self.home, **quiet)

    def submit(self, *options, command=None):
        script = listing("sh")
        if command:
            script = re.sub(r"adhex run .*", command, script)
        for name, text in ("fit.sh", script), ("fit.py", listing("python")):
            (self.home / name).write_text(text.replace("fit.toml", "job.json"))
        self.id = self("sbatch", "--parsable", "--output=log", *options, "fit.sh")

    def state(self):
        """Empty once the job has left the queue."""
        return self("squeue", "-h", "-j", self.id, "-o", "%T")

    def log(self):
        file = self.home / "log"
        return file.read_text() if file.exists() else ""

    def digest(self, folder):
        return json.loads((self.home / folder / "result.json").read_text())["digest"]

    def until(self, test, limit=600):
        deadline = time.time() + limit
        while not test():
            assert time.time() < deadline and (self.state() or test()), self.log()
            time.sleep(0.2)

    def release(self, hosts):
        """Starts the requeued job at once, on these machines."""
        self.until(lambda: self.state() == "PENDING")
        # Slurm kills a job that starts within the second in which its old credential was revoked.
        time.sleep(1.1)
        self("scontrol", "update", f"JobId={self.id}", f"ReqNodeList={hosts}", "StartTime=now")


@contextmanager
def real_slurm(machines):
    os.environ["PATH"] = f"{Path(ADHEX).parent}:{os.environ['PATH']}"
    with scratch() as root:
        slurm = Slurm(root)
        try:
            slurm.call("up", str(machines))
            yield slurm
        finally:
            print(slurm.log())
            slurm.call("down")
