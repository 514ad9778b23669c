"""Imports a cell, runs it on a cable, and solves the file's own equations on the same cable."""

import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
import warnings
from pathlib import Path

import numpy as np

ADHEX = os.environ["ADHEX"]
CONTROL = "control" in sys.argv[1:]
BAD_INPUT = 2
CELLS, SPACING, SIGMA, DT, PACED = 101, 0.2, 0.17, 0.005, 8
_numbers = itertools.count()


@contextlib.contextmanager
def scratch():
    with tempfile.TemporaryDirectory(prefix="case-") as folder, contextlib.chdir(folder):
        yield


def end(number, fault, held):
    print(f"bridges-{number} FAILS: {fault}" if fault else f"bridges-{number} holds: {held}")
    sys.exit(bool(fault))


def command(*words):
    """Whether it succeeded; False if its input is refused."""
    done = subprocess.run([ADHEX, *words], text=True, capture_output=True, timeout=600)
    if words[0] == "models" or done.returncode:
        print(done.stderr.strip()[-900:])
    assert done.returncode in (0, BAD_INPUT), done.stderr
    return done.returncode == 0


def run(keys, *options):
    """The result's folder, or None if the job is refused."""
    name = f"out{next(_numbers)}"
    Path(f"{name}.json").write_text(json.dumps(keys))
    words = options or ("--threads", "1")
    return Path(name) if command("run", f"{name}.json", "--out", name, *words) else None


def cellml(text, name="cell"):
    """Writes a model in Myokit's notation as a CellML file."""
    import myokit.formats

    file = Path(f"{name}.cellml")
    myokit.formats.exporter("cellml").model(str(file), myokit.parse_model(text))
    return file


def imported(file):
    os.environ.pop("ADHEX_MODELS", None)
    is_taken = command("models", "import", str(file), "--out", "models")
    if is_taken:
        os.environ["ADHEX_MODELS"] = str(Path("models").absolute())
    return is_taken


def cable(start, duration, name="cell", **beat):
    """A job: 20 mm of tissue, paced at one end."""
    pace = {"lo": [0, 0, 0], "hi": [SPACING * (PACED - 1), 0, 0], "start": start}
    return {
        "kind": "forward",
        "grid": {"shape": [CELLS, 1, 1], "spacing": SPACING},
        "time": {"dt": DT, "duration": duration},
        "model": {"name": name},
        "tissue": {"sigma_l": SIGMA, "sigma_t": SIGMA},
        "beat": [{"stimulus": [pace | {"duration": 2, "amplitude": 60}], **beat}],
    }


def solved(file, start, duration):
    """That job's times of activation and repolarisation, by Euler's steps of the file's rates."""
    import myokit.formats
    from myokit.formats.python import NumPyExpressionWriter

    with warnings.catch_warnings(action="ignore"):
        model = myokit.formats.importer("cellml").model(str(file))
    model.create_unique_names()
    writer = NumPyExpressionWriter()
    writer.set_lhs_function(lambda lhs: ("d_" if lhs.is_derivative() else "x_") + lhs.var().uname())
    states = [state.uname() for state in model.states()]
    lines = [writer.eq(one) for part in model.solvable_order().values() for one in part]
    source = f"def rates({', '.join('x_' + name for name in states)}):\n " + "\n ".join(lines)
    scope = {"numpy": np}
    exec(source + f"\n return {', '.join('d_' + name for name in states)}", scope)
    at = states.index("V")
    now = [np.full(CELLS, value) for value in model.initial_values(as_floats=True)]
    up, down = np.full((2, CELLS), np.nan)
    coupling = SIGMA / (140 * 0.01) / SPACING**2
    for step in range(round(duration / DT)):
        v = now[at]
        flow = coupling * np.diff(np.r_[v[1], v, v[-2]], 2)
        flow[:PACED] += 60 * (round(start / DT) <= step < round((start + 2) / DT))
        now = [old + DT * rate for old, rate in zip(now, scope["rates"](*now), strict=True)]
        new = now[at] = now[at] + DT * flow
        for times, level, crosses in (
            (up, -20, (v < -20) & (new >= -20)),
            (down, -70, (v >= -70) & (new < -70) & ~np.isnan(up)),
        ):
            if (first := crosses & np.isnan(times)).any():
                times[first] = DT * (step + (level - v[first]) / (new - v)[first])
    return up, down


# A sodium current that opens along a ramp, and a slow current that ends the plateau. Nothing jumps.
RAMP = """
[[model]]
membrane.V = -85
membrane.h = 1
membrane.n = 0
[engine]
time = 0 in [ms] bind time
[membrane]
dot(V) = 8 * m * h * (30 - V) - (leak + 0.05 * n^2) * (V + 85)
    in [mV]
leak = 0.01
m = piecewise(V < -55, 1e-6, V < -15, 1e-6 + (V + 55) / 40, 1.000001)
rest = 1 / (1 + exp((V + 75) / 2))
dot(h) = rest * (1 - h) / 20 - (1 - rest) * h / 3
dot(n) = (1 - rest - n) / 200
"""


def times(result, name="activation_0"):
    return np.load(result / f"{name}.npy").ravel()
