"""S1-S2 in m/s. The first run's `final_state()` is pickled for another process, which must go on
from it. In the control, the job that holds the state is pickled."""

import pickle
import subprocess
import sys

import adhex
from cases.bindings.kit import CONTROL, folder, sphere, verdict

PACED = {"stimulus": [sphere(1, 1)], "final_state": True}
KEYS = {
    "kind": "forward",
    "grid": {"shape": [48, 32, 1], "spacing": 0.25},
    "time": {"dt": 0.025, "steps": 16000},
    "tissue": {"velocity_l": 0.5, "velocity_t": 0.3},
    "beat": [PACED],
}
CHILD = "import adhex, pickle, sys; adhex.Job(pickle.load(sys.stdin.buffer)).check()"

with folder(), adhex.Cluster(threads=1) as cluster:
    keys = KEYS | {"beat": [PACED | {"initial": cluster.run(KEYS).final_state()}]}
    sent = pickle.dumps(adhex.Job(keys).keys if CONTROL else keys)
    done = subprocess.run([sys.executable, "-c", CHILD], input=sent, capture_output=True)
assert done.returncode == 0 or b"rested-velocity" in done.stderr, done.stderr
verdict(done.returncode == 0, f"the other process says: {done.stderr.splitlines()[-1:]}")
