"""What the cases of this folder share. ADHEX names the program."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ADHEX = os.environ["ADHEX"]
os.environ.pop("ADHEX_CLUSTER", None)


def end(faults, held):
    """Prints the last line, and exits."""
    name = Path(sys.argv[0]).stem
    print(f"{name} FAILS: {'; '.join(faults)}" if faults else f"{name} holds: {held}")
    sys.exit(bool(faults))


def adhex(*words, limit=120, **options):
    return subprocess.run(
        [ADHEX, *map(str, words)], text=True, capture_output=True, timeout=limit, **options
    )


def run(keys, out, *words, **options):
    """Runs a job on one thread. Gives the finished process, and result.json if there is one."""
    file = Path(f"{out}.json")
    file.write_text(json.dumps(keys))
    done = adhex("run", file, "--out", out, "--threads", 1, *words, **options)
    return done, json.loads(
        (Path(out) / "result.json").read_text()
    ) if done.returncode == 0 else None


@contextlib.contextmanager
def scratch():
    folder = Path(tempfile.mkdtemp(prefix="case-"))
    try:
        yield folder
    finally:
        shutil.rmtree(folder, ignore_errors=True)
