"""What the cases of the operator's tools share. It builds on vault/kit.py."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile

import numpy as np
from cases.harness.hosts import SHIM, sh
from cases.vault.kit import ADHEX, CONTROL, job, lab, until  # noqa: F401


def conclude(name, wrong, right):
    print(f"{name} FAILS: {wrong}" if wrong else f"{name} holds: {right}", flush=True)
    sys.exit(1 if wrong else 0)


@contextlib.contextmanager
def new_lab(**options):
    """A cluster that has just started on empty folders."""
    with lab(archive=False, **options) as c:
        c.destroy()
        c.start()
        c.whole()
        yield c


def calm(c, limit=90):
    """Waits until all running nodes are up, and `status` warns of no copies or keepers."""

    def look():
        status = c.whole()
        warnings = [w for w in status["warnings"] if "archive" not in w and "set-aside" not in w]
        return not [w for w in warnings if "copies" in w or "keeper" in w] and status

    status = until(look, limit, 0.5)
    assert status, c.status()
    return status


@contextlib.contextmanager
def clock(c, offset):
    """Processes that start within it have a wall clock that is off by this, such as "+2h"."""
    faketime, shim = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1", c.root / "shim.so"
    assert os.path.exists(faketime), "faketime is not installed"
    sh("cc", "-O1", "-shared", "-fPIC", "-xc", "-", "-o", shim, text=SHIM)  # It mends the timers.
    setting = {
        "LD_PRELOAD": f"{shim}:{faketime}",
        "FAULT_FILE": str(c.root / "no-faults"),
        "FAKETIME": offset,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }
    os.environ.update(setting)
    try:
        yield
    finally:
        for name in setting:
            del os.environ[name]


def release_0_5():
    """ADHEX_OLD names the program of 0.5.0, unless `./run test cases` has built it."""
    program = os.environ.get("ADHEX_OLD", os.path.abspath("build-old/5d3235f6/build/bin/adhex"))
    if not os.path.exists(program):
        sys.exit(f"there is no {program}; set ADHEX_OLD")
    return program


TITLE = "# Study 12, map 3, pacing at 600 ms\n"
DESCRIBED = {"data": "points.csv", "frame": "grid", "time_unit": "ms", "unit": "mm"}


def write_job(folder, keys, name="job.json"):
    (folder / name).write_text(json.dumps(keys))
    return folder / name


def fit_to_signals(folder, program, title):
    """The keys of a fit to twelve electrograms and to `points.csv`, which begins with `title`."""
    folder.mkdir()
    x, y, _ = 0.25 * np.indices((40, 32, 1))
    patch = 1 - 0.6 * np.exp(-((x - 5) ** 2 + (y - 4) ** 2) / 3)
    np.save(folder / "l.npy", 0.25 * patch)
    np.save(folder / "t.npy", 0.12 * patch)
    stimulus = [{"center": [1, 1, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]
    keys = {
        "kind": "forward",
        "grid": {"shape": list(x.shape), "spacing": 0.25},
        "time": {"duration": 40, "trace_interval": 0.5},
        "tissue": {"sigma_l": "l.npy", "sigma_t": "t.npy"},
        "signals": {"positions": [[1 + 2 * i, 1 + 3 * j, 1] for i in range(4) for j in range(3)]},
        "beat": [{"stimulus": stimulus}],
    }
    words = [program, "run", write_job(folder, keys), "--out", folder / "truth", "--threads=1"]
    subprocess.run(words, check=True, capture_output=True)
    rng = np.random.default_rng(1)
    signals = np.load(folder / "truth/signals_0.npy")
    np.save(folder / "signals.npy", signals + rng.normal(0, 0.01 * signals.std(), signals.shape))
    times = np.load(folder / "truth/activation_0.npy") + rng.normal(0, 0.2, x.shape)
    rows = [
        f"{x.flat[i]},{y.flat[i]},0,{times.flat[i]:.3f}\n"
        for i in rng.choice(x.size, 90, replace=False)
    ]
    (folder / "points.csv").write_text(title + "x,y,z,lat\n" + "".join(rows))
    return keys | {
        "kind": "fit",
        "tissue": {"sigma_l": 0.25, "sigma_t": 0.12},
        "beat": [
            {"stimulus": stimulus, "observed": "points.csv", "observed_signals": "signals.npy"}
        ],
        "fit": {"parameters": ["scale"], "bounds": {"scale": [0.2, 1.5]}, "iterations": 40},
    }


def follow_the_changelog(folder, keys):
    """Its step 5: describes the points, if `check` asks for that."""
    checked = subprocess.run([ADHEX, "check", write_job(folder, keys)], capture_output=True)
    if checked.returncode != 0:
        assert b"describe it so" in checked.stderr, checked.stderr
        keys["beat"][0]["observed"] = DESCRIBED
    return write_job(folder, keys)


def run_until_archived(program, path, archive, least):
    """Runs a fit until it has added this many evaluations to the archive, or has ended. Returns
    what it has said."""

    def furthest():
        return max([int(e.name.split("-")[1]) for e in archive.glob("*/progress-*.entry")] or [0])

    before, log = furthest(), path.parent / "log"
    words = [program, "run", path, "--out", tempfile.mkdtemp(dir=path.parent) + "/out"]
    with log.open("w") as file:
        run = subprocess.Popen(
            [*words, "--archive", archive, "--threads=1"], stdout=file, stderr=file
        )
    try:
        until(lambda: run.poll() is not None or furthest() >= before + least, 120, 0.02)
    finally:
        if run.poll() is None:
            run.terminate()
        run.wait()
    return log.read_text()
