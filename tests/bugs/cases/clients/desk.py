"""What the clients' cases share: a small job, a scratch folder and the verdict. ADHEX names the
program, and `adhex` is importable."""

import contextlib
import logging
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import adhex
import numpy as np
from cases.harness.cluster import family

CONTROL = "control" in sys.argv[1:]
SHAPE = (20, 12, 4)
STIMULUS = {"center": [0, 0, 0], "radius": 1.5, "start": 0, "duration": 2, "amplitude": 0.5}
logging.getLogger("adhex").setLevel(logging.ERROR)


def times(shape=SHAPE, speed=0.4):
    return 0.25 * np.linalg.norm(np.indices(shape), axis=0) / speed


def small(shape=SHAPE, observed=None, **changes):
    """The job of docs/python.md."""
    beat = {"observed": times(shape) if observed is None else observed, "stimulus": [STIMULUS]}
    keys = {
        "kind": "gradient",
        "grid": {"shape": shape, "spacing": 0.25},
        "time": {"dt": 0.05, "steps": 400},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [beat],
    }
    return adhex.Job(keys).replace(**changes)


@contextlib.contextmanager
def scratch():
    """A new working folder, which is also TMPDIR."""
    folder, before = tempfile.mkdtemp(prefix="case-"), os.getcwd()
    os.chdir(folder)
    os.environ["TMPDIR"] = folder
    try:
        yield Path(folder)
    finally:
        os.chdir(before)
        shutil.rmtree(folder, ignore_errors=True)


def or_refused(work):
    """work(), or None if the package refuses the input, which is no wrong answer."""
    try:
        return work()
    except adhex.BadInputError:
        return None


def python(code, *words, **options):
    """Another Python program, in a process group of its own, which may use this module."""
    start = "import threading, time\nfrom cases.clients.desk import *\n"
    return subprocess.Popen(
        [sys.executable, "-c", start + code, *map(str, words)],
        text=True,
        start_new_session=True,
        **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options,
    )


def end(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def own_nodes():
    """The processes of this program's temporary clusters."""
    return [
        pid
        for pid in family(os.getpid())[1:]
        if b"\0node\0" in Path(f"/proc/{pid}/cmdline").read_bytes()
    ]


def verdict(faults, good):
    name = Path(sys.argv[0]).stem
    print(f"{name} FAILS: {'; '.join(faults)}" if faults else f"{name} holds: {good}", flush=True)
    os._exit(1 if faults else 0)
