"""A fit's file lists 7,000 receivers, so its keys take over 256 KiB. The recording's clock is 3 ms
ahead, and the fit finds that offset. A gradient job continues the fit with the very same recording.
It must reuse the offset, and so have the fit's misfit, or be refused. The control lists 100."""

import json
import subprocess
import tempfile
from pathlib import Path

import numpy as np
from cases.crowd.kit import write
from cases.second.kit import ADHEX, CONTROL, end, receivers

SITE = {"center": [2, 2, 0], "radius": 1.2, "duration": 2, "amplitude": 0.5}
SHEET = {
    "kind": "forward",
    "grid": {"shape": [36, 36, 1], "spacing": 0.25},
    "time": {"dt": 0.04, "steps": 1000},
    "tissue": {"sigma_l": 0.25, "sigma_t": 0.12},
    "beat": [{"stimulus": [SITE]}],
}


def run(folder, job):
    words = [ADHEX, "run", write(folder, job), "--out", folder / "out", "--threads=1"]
    done = subprocess.run(words, capture_output=True, text=True)
    if done.returncode == 2 and job["kind"] == "gradient":
        end("second-5", False, f"it is refused: {done.stderr.splitlines()[-1]}")
    assert done.returncode == 0, done.stderr
    return json.loads((folder / "out/result.json").read_text())


with tempfile.TemporaryDirectory() as root:
    root = Path(root)
    run(root / "truth", SHEET)
    times = np.load(root / "truth/out/activation_0.npy")
    times += 3 + np.random.default_rng(0).normal(0, 0.1, times.shape)
    beat = {"stimulus": [SITE], "observed": times, "receivers": receivers(100 if CONTROL else 7000)}
    job = SHEET | {"tissue": {"sigma_l": 0.2, "sigma_t": 0.12}, "beat": [beat]}
    search = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.1, 0.45]}, "iterations": 6}
    fit = run(root / "fit", job | {"kind": "fit", "fit": search | {"pinned": True}})
    later = run(root / "next", job | {"kind": "gradient", "fit": {"continue_from": "../fit/out"}})
offsets = [result["beats"][0]["offset"] for result in (fit, later)]
end(
    "second-5",
    later["misfit"] > 2 * fit["misfit"],
    f"the fit had a misfit of {fit['misfit']:.3g} with an offset of {offsets[0]:.1f} ms, and the "
    f"job that continues it has {later['misfit']:.3g} with {offsets[1]:.1f} ms",
)
