"""Flips one bit in one copy of a number, in a node that the case has started."""

import ctypes
import json
import random
import re
import shutil
import sys
import time
from pathlib import Path

import numpy as np
from cases.harness.memory import LIBC, copy, stopped

CONTROL = "control" in sys.argv


def write(folder, job):
    """Arrays stand for their files."""
    folder.mkdir(exist_ok=True)
    files = []

    def named(value):
        if isinstance(value, dict):
            return {key: named(part) for key, part in value.items()}
        if isinstance(value, list):
            return [named(part) for part in value]
        if not isinstance(value, np.ndarray):
            return value
        files.append(f"a{len(files)}.npy")
        np.save(folder / files[-1], value)
        return files[-1]

    (path := folder / "job.json").write_text(json.dumps({**named(job), "accept": ["all"]}))
    return path


def ball(center, **more):
    return {"center": center, "radius": 1.2, "duration": 2.0, "amplitude": 0.5, **more}


def heap(pid):
    """Each part's first address, and its bytes."""
    for ends in re.findall(r"(?m)^(\w+)-(\w+) .*\[heap\]$", Path(f"/proc/{pid}/maps").read_text()):
        first, end = (int(text, 16) for text in ends)
        copy(LIBC.process_vm_readv, pid, first, part := ctypes.create_string_buffer(end - first))
        yield first, part.raw


def copies(pid, number):
    """The aligned places of a double. Only those beside the five gains of 1 that an alignment of a
    simulation to its recording has, if there are any such."""
    found = {}
    for first, raw in heap(pid):
        words = np.frombuffer(raw, float)
        for at in np.flatnonzero(words == number):
            found[first + 8 * int(at)] = np.count_nonzero(words[at - 6 : at + 6] == 1) >= 4
    return [place for place, is_beside in found.items() if is_beside] or list(found)


def flip(pid, place, bit=48):
    byte = ctypes.create_string_buffer(1)
    copy(LIBC.process_vm_readv, pid, place + bit // 8, byte)
    byte[0] = byte.raw[0] ^ (not CONTROL) << bit % 8
    copy(LIBC.process_vm_writev, pid, place + bit // 8, byte)


def result(c, id, limit=120):
    """Its result.json, or None if it has none."""
    shutil.rmtree(out := c.root / "out", ignore_errors=True)
    code, _ = c("result", id, "--out", out, limit=limit)
    return json.loads((out / "result.json").read_text()) if code == 0 else None


def calm(c, path):
    """Runs the job undisturbed. Returns its result.json, and its seconds."""
    id, began = c.one("submit", path)["id"], time.time()
    said, seconds = result(c, id), time.time() - began
    shutil.rmtree(c.root / "calm", ignore_errors=True)
    (c.root / "out").rename(c.root / "calm")
    return said, seconds


def off(c, name):
    seen, due = (np.load(c.root / folder / f"{name}.npy") for folder in ("out", "calm"))
    return np.nanmax(np.abs(seen - due)) / np.nanmax(np.abs(due))


def one_copy_a_run(c, path, number, is_time, runs=25, bit=48):
    """Runs the job again and again. Once `is_time(status)`, one copy of `number` gets one flip.

    Most copies are stale or checked, and the case can't tell which. So each run takes one that has
    had fewest flips. Returns the undisturbed result, the first that differs or None, and the runs.
    """
    due, _ = calm(c, path)
    tried, flips = {}, 0
    while flips < (3 if CONTROL else runs):
        id = c.one("submit", path)["id"]
        state = c.until(id, lambda s: s["state"] == "done" or is_time(s))["state"]
        with stopped(pid := c.pids("n0")[0]):
            places = copies(pid, number) if state == "running" else []
            if places:
                place = min(places, key=lambda p: (tried.get(p, 0), random.random()))
                tried[place] = tried.get(place, 0) + 1
                flip(pid, place, bit)
        seen = result(c, id)
        flips += 1
        if seen and seen["digest"] != due["digest"]:
            return due, seen, flips
    assert tried, "no run had the number in its memory"
    return due, None, flips
