"""Small CellML cells and a small ECG, for the cases of this folder."""

import json
import os
import subprocess
import sys
from pathlib import Path

from cases.files.probe import ADHEX, Run, control, sheet, with_beat

IS_CONTROL = "control" in sys.argv[1:]
LEADS = ["I", "II", "III", "aVR", "aVL", "aVF", "V1", "V2", "V3", "V4", "V5", "V6"]

# A two-current cell in ms and mV. Its inward current opens a release gate u, as in atrial cells.
CELL = """
[[model]]
membrane.V = -80
membrane.h = 1
membrane.u = 0

[engine]
time = 0 in [ms] bind time

[membrane]
dot(V) = 100 * (inward - x / 6 * (1 + 2 * u))
    in [mV]
x = (V + 80) / 100
g_in = 3.3
inward = g_in * h * x * x * (1 - x)
up = 1 / (1 + exp(-(V + 65) / 2))
dot(h) = (1 - up) * (1 - h) / 60 - up * h / 40
release = 1 / (1 + exp(-(inward - 0.3) / WIDTH))
dot(u) = release * (1 - u) / 8 - u / 200
"""


def imported(text, *options):
    """Imports a cell, given in Myokit's language, as "toy". Gives the exit code and the report."""
    import myokit
    import myokit.formats

    myokit.formats.exporter("cellml").model("toy.cellml", myokit.parse_model(text))
    os.environ.setdefault("ADHEX_PYTHON", sys.executable)
    words = [ADHEX, "models", "import", "toy.cellml", "--out", "models", "--json", *options]
    ended = subprocess.run(words, capture_output=True, text=True, timeout=600)
    if ended.returncode == 0:
        os.environ["ADHEX_MODELS"] = os.path.abspath("models")
    return ended.returncode, json.loads(ended.stdout.splitlines()[-1])


def strip(kind="forward", sigma_l=0.2, duration=100, **beat):
    pace = {"lo": [0, 0, 0], "hi": [1.5, 1, 0], "duration": 1, "amplitude": 60}
    return {
        "kind": kind,
        "grid": {"shape": [32, 2, 1], "spacing": 0.15},
        "time": {"duration": duration},
        "model": {"name": "toy"},
        "tissue": {"sigma_l": sigma_l, "sigma_t": 0.1},
        "beat": [{"stimulus": [pace], **beat}],
    }


def ecg():
    """A gradient job that reads ecg.txt, and its own twelve leads at 1,000 Hz for twice as long."""
    places = [
        [-20, 25, 5],
        [30, 25, 5],
        [10, -30, 4],
        *([3 * i - 2, 8 - i, 9 - i] for i in range(6)),
    ]
    job = sheet((24, 24, 1))
    job["signals"] = {"positions": places, "names": ["RA", "LA", "LL", *LEADS[6:]]}
    job["signals"]["leads"] = "12-lead"
    leads = control(job | {"time": {"duration": 60, "trace_interval": 1}})["signals_0"]
    job |= {"kind": "gradient", "time": {"duration": 30, "trace_interval": 1}}
    return with_beat(job, observed_signals="ecg.txt"), leads.T


def run_on(job, head, rows, mark=","):
    lines = [mark.join(f"{value:.9g}" for value in row) for row in rows]
    Path("ecg.txt").write_text("\n".join([*head, *lines, ""]), encoding="utf-8")
    return Run(job)
