"""One bit flips in a value that `verify`'s tangent run is changing. A later step is saved, and then
the node crashes. `verify` must give the figures of a calm run. The value may be one that nothing
reads again, so there are up to four tries. In the control the node crashes with no flip."""

import contextlib
import ctypes
import json
import os
import re
import signal
import sys
import time
from pathlib import Path

import numpy as np
from cases.harness.cluster import cluster
from cases.harness.memory import LIBC, copy
from cases.ledger.kit import sheet
from cases.recovery.tools import restart, verdict, wait


def memory(pid):
    maps, parts = Path(f"/proc/{pid}/maps").read_text(), {}
    for ends in re.findall(r"(?m)^(\w+)-(\w+) rw-p \w+ 00:00 0 *(?:\[heap\])?$", maps):
        first, end = (int(text, 16) for text in ends)
        part = ctypes.create_string_buffer(min(end - first, 1 << 27))
        with contextlib.suppress(AssertionError):
            copy(LIBC.process_vm_readv, pid, first, part)
        parts[first] = np.frombuffer(part, float)
    return parts


def flip_a_changing_value(pid):
    """It is a small one, ahead of the front."""
    before, places = memory(pid), []
    time.sleep(0.02)
    os.kill(pid, signal.SIGSTOP)
    try:
        for first, b in memory(pid).items():
            if len(a := before.get(first, [])) == len(b):
                grows = (abs(b) > 2**-35) & (abs(b) < 2**-32) & (abs(a) < abs(b))
                places += list(first + 8 * np.flatnonzero(grows))
        at, byte = int(np.random.default_rng().choice(places)) + 7, ctypes.create_string_buffer(1)
        copy(LIBC.process_vm_readv, pid, at, byte)
        byte[0] = byte.raw[0] ^ 2
        copy(LIBC.process_vm_writev, pid, at, byte)
    finally:
        os.kill(pid, signal.SIGCONT)


def in_tangent(s):
    """Before that run was an evaluation, it showed as the end of the reverse pass."""
    if "unsaved" in sys.argv:
        return (s["phase"], s["step"]) == ("reverse", 0)
    return s["evaluation"] >= 1 and s["step"] > 0


def saves_after(at):
    return lambda s: (s["saved_evaluation"], s["saved_step"]) > (at["evaluation"], at["step"])


with cluster(3) as c:
    more = "[resources]\nsave_every=128"
    path = sheet(c.root / "job.toml", "gradient", (240, 12, 8), (1, 1, 1), 2000, more=more)
    calm_code, calm = c("verify", path, limit=100)
    for id in range(2, 6):
        running = c.start("verify", path)
        try:
            (node,) = wait(c, id, lambda s: s["step"] > 0, 60)["nodes"]
            pid = c.pids(node)[0]
            wait(c, id, in_tangent, 60)
            if "control" not in sys.argv:
                flip_a_changing_value(pid)
            at = c.one("status", id)
            s = at if "unsaved" in sys.argv else c.until(id, saves_after(at))
            c.kill(node)
            restart(c, node)
            out, err = running.communicate(timeout=100)
        finally:
            running.kill()
        checks = json.loads(out.splitlines()[-1])["checks"]
        other = [(a, b) for a, b in zip(calm[-1]["checks"], checks, strict=True) if a != b]
        print(
            f"flip by {at['evaluation'], at['step']}, crash at {s['evaluation'], s['step']}, saved "
            f"{s['saved_evaluation'], s['saved_step']}: {len(other)} differ. {err[-200:]!r}",
            flush=True,
        )
        if other:
            break
verdict(not other, f"exit {running.returncode} (calm: {calm_code}); calm and now: {other}")
