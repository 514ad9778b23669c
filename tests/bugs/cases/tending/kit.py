"""What the cases of the operator's tools share. It builds on the project's vault/kit.py."""

import json
import os
import sys

from cases.vault.kit import ADHEX, CONTROL, job, lab, long_fit, until  # noqa: F401


def conclude(name, wrong, right):
    print(f"{name} FAILS: {wrong}" if wrong else f"{name} holds: {right}", flush=True)
    sys.exit(1 if wrong else 0)


def edit(path, change):
    """Lets `change` alter a job's keys."""
    keys = json.loads(path.read_text())
    change(keys)
    path.write_text(json.dumps(keys))
    return path


def archived(c, id, pattern):
    return sorted(c.archive.glob(f"cluster/*/{int(id):012}-*/{pattern}"))


def flip(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def release_0_5():
    """ADHEX_OLD names the program of 0.5.0, unless `./run test cases` has built it."""
    program = os.environ.get("ADHEX_OLD", os.path.abspath("build-old/5d3235f6/build/bin/adhex"))
    if not os.path.exists(program):
        sys.exit(f"there is no {program}; set ADHEX_OLD")
    return program
