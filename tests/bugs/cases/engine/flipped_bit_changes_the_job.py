"""One bit of `sigma_t` flips in the job's description, in the memory of the node that runs a fit.
The fit must end with its undisturbed digest, or give no result. The node has several copies of the
description, and the case can't tell which one its block reads, so it flips that bit in each.

It needs the right to trace its own node. `control` flips nothing."""

import ctypes
import json
import os
import re
import signal
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from cases.harness.hosts import until
from cases.records.keepers import conclude

SIGMA_T = 0.1234567
SHAPE = (32, 32, 8)
LIBC = ctypes.CDLL(None)


def adhex(*words):
    done = subprocess.run([os.environ["ADHEX"], *map(str, words), "--json"], capture_output=True)
    return json.loads(done.stdout.splitlines()[-1]) if done.returncode == 0 else None


def copy(call, pid, address, buffer):
    """`call` is process_vm_readv or process_vm_writev."""
    here, there = (
        (ctypes.c_size_t * 2)(at, len(buffer)) for at in (ctypes.addressof(buffer), address)
    )
    one, flags = ctypes.c_ulong(1), ctypes.c_ulong(0)
    assert call(pid, here, one, there, one, flags) > 0, "can't reach the node's memory"


def flip(pid):
    value = struct.pack("d", SIGMA_T)
    flipped = ctypes.create_string_buffer(bytes([value[5] ^ 1]), 1)
    maps = Path(f"/proc/{pid}/maps").read_text()
    for ends in re.findall(r"(?m)^(\w+)-(\w+) .*\[heap\]$", maps):
        first, end = (int(text, 16) for text in ends)
        heap = ctypes.create_string_buffer(end - first)
        copy(LIBC.process_vm_readv, pid, first, heap)
        for found in re.finditer(re.escape(value), heap.raw):
            copy(LIBC.process_vm_writev, pid, first + found.start() + 5, flipped)


with tempfile.TemporaryDirectory() as name:
    root = Path(name)
    os.environ.update(ADHEX_CLUSTER=str(root / "c/cluster.toml"), ADHEX_ACCEPT="all")
    np.save(root / "times.npy", np.linalg.norm(np.indices(SHAPE), axis=0) / 1.4)
    site = {"center": [1, 1, 1], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    job = {
        "kind": "fit",
        "grid": {"shape": SHAPE, "spacing": 0.25},
        "time": {"dt": 0.05, "steps": 900},
        "tissue": {"sigma_l": 0.28, "sigma_t": SIGMA_T},
        "beat": [{"observed": "times.npy", "stimulus": [site]}],
        "fit": {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 0.4]}, "iterations": 12},
    }
    (root / "job.json").write_text(json.dumps(job))
    assert adhex("cluster", "up", "--dir", root / "c", "--nodes", 1, "--threads", 1)
    try:
        calm = adhex("result", adhex("submit", root / "job.json")["id"], "--out", root / "calm")
        node = int((root / "c/nodes/n0/pid").read_text())
        id = adhex("submit", root / "job.json")["id"]
        assert until(lambda: adhex("status", id).get("evaluation"), 60, pause=0.01)
        os.kill(node, signal.SIGSTOP)
        try:
            if "control" not in sys.argv:
                flip(node)
        finally:
            os.kill(node, signal.SIGCONT)
        result = adhex("result", id, "--out", root / "flipped")
    finally:
        adhex("cluster", "down", "--dir", root / "c")
    conclude(
        result and result["digest"] != calm["digest"] and "another result came, with exit code 0",
        "no wrong result came",
    )
