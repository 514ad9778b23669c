"""0.4.0 stores a job with a given lead field under a key. After the upgrade, the same command must
give that job. In the control the field has both signs."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

import numpy as np
from cases.grain.kit import ADHEX, end, is_control, write

OLD = os.path.abspath("build-old/829d7477/build/bin/adhex")
shape = (24, 24, 1)
away = 0.25 * np.indices(shape) - np.reshape([3, 3, 5], (3, 1, 1, 1))
field = 1 / (4 * np.pi * 0.7 * np.sqrt((away**2).sum(0)))
job = {
    "kind": "forward",
    "grid": {"shape": shape, "spacing": 0.25},
    "time": {"duration": 30, "trace_interval": 1},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
    "signals": {"lead_fields": [field - is_control() * field.mean()]},
    "beat": [{"stimulus": [{"center": [1, 1, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]}],
}


def submit(program, out):
    def call(*words):
        return subprocess.run([program, *words], cwd=folder, capture_output=True, text=True)

    try:
        up = call("cluster", "up", "--dir=lab", "--nodes=2", "--threads=1")
        assert up.returncode == 0, up.stderr
        done = call("submit", "job.json", "--key=k", "--cluster=lab/cluster.toml", "--json")
        reply = json.loads(done.stdout)
        if done.returncode == 0:
            call("result", str(reply["id"]), "--out", out, "--cluster=lab/cluster.toml")
        return reply.get("error") or reply["id"]
    finally:
        call("cluster", "down", "--dir=lab")


with tempfile.TemporaryDirectory() as folder:
    write(job, Path(folder))
    before, after = submit(OLD, "old"), submit(ADHEX, "new")
end(before != after, f"0.4.0 made job {before}, and the same command now gives: {after}")
