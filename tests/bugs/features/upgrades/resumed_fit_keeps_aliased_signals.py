"""A fit to thinned signals that 0.6.0 began goes on with 0.6.0's aliasing, and trusts its field.

Trigger: 0.6.0 (`ADHEX_OLD_060`) is stopped in the first iterations of a fit to signals at 250 Hz
behind a stated low-pass. This release then runs the same command, with the same archive.
Right: it does not both say "Converged" and trust false cells, or a note tells of the thinning.
The control leaves out the run of 0.6.0.
"""

import json
import os
import signal
import subprocess
import tempfile
from pathlib import Path

import adhex
import numpy as np
from cases.fronts import kit
from scipy.signal import butter, sosfiltfilt

OLD = os.environ.get("ADHEX_OLD_060", os.path.abspath("build-old/93c8792e/build/bin/adhex"))
NEW = os.environ.get("ADHEX", "adhex")

dice = np.random.default_rng(2)
paced = kit.site(*dice.uniform(2, 13.5, 2).round(1).tolist())
places = np.linspace(1.5, 14, 4).tolist()
keys = kit.forward((32, 32, 1), [paced], 60)
keys["signals"] = {"positions": [[x, y, 0.5] for x in places for y in places]}
keys["time"]["trace_interval"] = 1
with kit.cluster() as cluster:
    strip = np.pad(cluster.run(adhex.Job(keys)).signals(), [(0, 0), (300, 300)], "edge")
rows = sosfiltfilt(butter(4, 100, fs=1000, output="sos"), strip)[:, 300:-300]
keys |= {"kind": "fit", "fit": kit.FIT}
keys["time"]["trace_interval"] = 4
keys["beat"][0] |= {
    "observed_signals": "rows.npy",
    "signal_filter": {"low_pass": 100, "order": 4, "causal": False},
    "signal_offset": 0,
}
with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    np.save(folder / "rows.npy", dice.normal(rows, 0.01 * abs(rows).max())[:, ::4])
    keys["tissue"] = kit.isotropic(kit.SIGMA * dice.uniform(0.75, 1.3))
    (folder / "job.json").write_text(json.dumps(keys))
    words = ["run", folder / "job.json", "--out", folder / "out", "--archive", folder / "archive"]
    words += ["--nodes", "1", "--threads", "1"]
    if not kit.CONTROL:
        with subprocess.Popen(
            [OLD, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as old:
            next(line for line in old.stdout if line.split()[:1] == ["4"])
            old.send_signal(signal.SIGTERM)
            assert "goes on from there" in old.stdout.read(), "0.6.0 was not stopped in time"
    subprocess.run([NEW, *words], capture_output=True, check=True)
    info = json.loads((folder / "out/result.json").read_text())
    field, trust = (np.load(folder / f"out/{array}.npy") for array in ("sigma_l", "trust"))
wrong, said = kit.judge(field, trust, info["verdict"])
is_told = any("thin" in note.replace("within", "") for note in info["notes"])
kit.end("fronts-3", wrong > 0.05 and not is_told, f"{said}; its notes: {info['notes']}")
