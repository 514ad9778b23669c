"""Run with 0.6.0 as ADHEX_PROGRAM, it writes thinned-7.tar.xz: a half-done fit at 250 Hz."""

import json
import re
import subprocess
import tempfile
from pathlib import Path

import numpy as np
from fits_to_signals import write_files
from harness import PROGRAM

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        write_files(root)
        np.save(root / "signals.npy", np.load(root / "signals.npy")[:, ::8])
        keys = json.loads((root / "fit.json").read_text())
        keys["time"]["trace_interval"] = 4
        keys["beat"][0]["signal_filter"] = {"low_pass": 100, "order": 2, "causal": False}
        (root / "fit.json").write_text(json.dumps(keys))
        words = [PROGRAM, "run", "fit.json", "--out=out", "--archive=archive", "--threads=1"]
        with subprocess.Popen(words, cwd=root, stderr=subprocess.PIPE, text=True) as run:
            next(line for line in run.stderr or () if re.search(r"^\D*[3-5] +\d+ ", line))
            run.terminate()
            assert re.search("has iteration [2-9]", run.communicate()[1])
        packed = Path(__file__).resolve().with_name("thinned-7.tar.xz")
        files = "fit.json", "signals.npy", "points.csv", "archive"
        subprocess.run(["tar", "-cJf", packed, *files], cwd=root, check=True)
