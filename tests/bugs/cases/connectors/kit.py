"""A small sheet, what it records, and jobs that read those recordings back."""

import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

ADHEX = os.environ["ADHEX"]
CONTROL = "control" in sys.argv[1:]
BAD_INPUT = 2
SITE = {"center": [-3, -2, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
ELECTRODES = [[-2, 1, 3], [2, -1, 3], [1, 2, 4]]
LEADS = ["A", "B", "C"]
_numbers = itertools.count()


@contextlib.contextmanager
def scratch():
    with tempfile.TemporaryDirectory(prefix="case-") as folder, contextlib.chdir(folder):
        yield


def job(kind="gradient", **beat):
    """A sheet of 8 x 6 mm round the origin."""
    return {
        "kind": kind,
        "grid": {"shape": [32, 24, 1], "spacing": 0.25, "origin": [-4, -3, 0]},
        "time": {"dt": 0.05, "steps": 600, "trace_interval": 1.0},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
        "beat": [{"stimulus": [SITE], **beat}],
    }


def with_leads(kind="gradient", positions=ELECTRODES, **beat):
    return job(kind, **beat) | {"signals": {"positions": positions, "names": LEADS}}


def as_fit(keys, **fit):
    return keys | {
        "kind": "fit",
        "time": {"duration": 30, "trace_interval": 1.0},
        "tissue": {"sigma_l": 0.25, "sigma_t": 0.1},
        "fit": {"parameters": ["scale"], "bounds": {"scale": [0.1, 4]}, "iterations": 30} | fit,
    }


def run(keys):
    """Its result.json with the key "folder", or None if its input is refused."""
    name = f"out{next(_numbers)}"
    Path(f"{name}.json").write_text(json.dumps(keys))
    words = [ADHEX, "run", f"{name}.json", "--out", name, "--threads", "1"]
    done = subprocess.run(words, text=True, capture_output=True, timeout=150)
    if done.returncode == BAD_INPUT:
        print("refused:", done.stderr.strip()[-400:])
        return None
    assert done.returncode == 0, done.stderr
    return json.loads(Path(name, "result.json").read_text()) | {"folder": name}


def array(result, name):
    return np.load(f"{result['folder']}/{name}.npy")


def truth(count=40):
    """The sheet's map, some rows of x, y, z and time, and a row of signals for each lead."""
    result = run(with_leads("forward"))
    times = array(result, "activation_0")
    cells = np.random.default_rng(1).choice(24 * 24, count, replace=False)
    i, j = 8 + cells // 24, cells % 24
    points = np.c_[-4 + 0.25 * i, -3 + 0.25 * j, 0 * i, times[i, j, 0]]
    return times, points, array(result, "signals_0")


def table(name, head, rows):
    lines = [",".join(repr(float(value)) for value in row) for row in rows]
    Path(name).write_text("\n".join([*head, *lines, ""]))
    return name


def end(number, fault, held):
    print(f"connectors-{number} FAILS: {fault}" if fault else f"connectors-{number} holds: {held}")
    sys.exit(bool(fault))


def judge(number, losses):
    """Each loss, by the form of its input, is 0 if that was read rightly, or None if refused."""
    if CONTROL:
        assert None not in losses.values(), losses
    wrong = [
        f"{form} gives a loss of {loss:.4g} for 0"
        for form, loss in losses.items()
        if loss and loss > 1e-9
    ]
    end(number, "; ".join(wrong), "each input is read as it says, or refused")


def loss(keys):
    result = run(keys)
    return result and result["loss"]
