"""Each byte of the heap in which an HDF5 input keeps its unit is changed in turn. `adhex check`
must accept the file or refuse it with exit code 2, and never crash or hang."""

import json
import os
import resource
import subprocess
import tempfile
from pathlib import Path

import h5py
import numpy as np
from cases.harness.jobs import ball
from cases.suspects.kit import CONTROL, verdict


def check():
    try:
        return subprocess.run(
            [os.environ["ADHEX"], "check", root / "job.json"],
            capture_output=True,
            preexec_fn=lambda: (
                resource.setrlimit(resource.RLIMIT_CPU, (8, 9)),
                resource.setrlimit(resource.RLIMIT_CORE, (0, 0)),
                resource.setrlimit(resource.RLIMIT_AS, (4 << 30, 4 << 30)),
            ),
        ).returncode
    finally:
        file.write_bytes(sound)


with tempfile.TemporaryDirectory() as name:
    root = Path(name)
    with h5py.File(file := root / "sigma.h5", "w") as made:
        made.create_dataset("sigma", data=np.full((8, 8, 2), 0.3)).attrs["units"] = "S/m"
    keys = {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"shape": [8, 8, 2], "spacing": 0.25},
        "time": {"dt": 0.02, "steps": 10},
        "tissue": {"sigma_l": "sigma.h5", "sigma_t": 0.1},
        "beat": [{"stimulus": [ball([0, 0, 0])]}],
    }
    (root / "job.json").write_text(json.dumps(keys))
    sound, bad = file.read_bytes(), {}
    assert check() == 0
    heap = sound.index(b"GCOL")
    for place in range(heap, heap + 56):
        file.write_bytes(sound[:place] + bytes([sound[place] ^ (not CONTROL)]) + sound[place + 1 :])
        if (code := check()) not in (0, 2):
            bad[place - heap] = "loops" if code == -24 else code
verdict(bad, f"{len(bad)} of 56 files ended otherwise than with 0 or 2: {bad}")
