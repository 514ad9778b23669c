"""A fit of `adhex run` keeps its iterations beside --out. The machine is rebooted in order: the
command and its node get SIGTERM, and SIGKILL if they outlast 30 s. The same command must then go
on, and end with the bits of an undisturbed run. In the control they get SIGKILL at once."""

import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
from cases.crowd.kit import write
from cases.harness.hosts import until
from cases.second.kit import ADHEX, CONTROL, children, end

x, y, _ = 0.25 * np.indices((48, 40, 1))
times = 2 + np.hypot(x - 1, y - 1) / 0.6 + 3 * np.exp(-((x - 7) ** 2 + (y - 5) ** 2) / 6)
ball = {"center": [1, 1, 0], "radius": 1.2, "duration": 2, "amplitude": 0.5}
JOB = {
    "kind": "fit",
    "accept": ["all"],
    "grid": {"shape": list(x.shape), "spacing": 0.25},
    "time": {"duration": 45},
    "tissue": {"sigma_l": 0.2, "sigma_t": 0.2},
    "beat": [{"stimulus": [ball], "observed": times}],
    "fit": {"parameters": ["scale"], "bounds": {"scale": [0.2, 3]}, "iterations": 40}
    | {"pinned": True},
}


def summary(out):
    result = json.loads((out / "result.json").read_text())
    return result["digest"], len(result["history"]) - 1


with tempfile.TemporaryDirectory() as root:
    root = Path(root)
    job, out = write(root / "job", JOB), root / "result"
    command = [ADHEX, "run", job, "--threads=1", "--out"]
    subprocess.run([*command, root / "calm"], capture_output=True, check=True)
    pipes = {"stderr": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    run = subprocess.Popen([*command, out], **pipes)
    try:
        assert any(line.split()[:1] == ["0"] for line in run.stderr)
        everyone = [run.pid, *children(run)]
        for number in signal.SIGSTOP, signal.SIGCONT:  # This makes the run long on any machine.
            for pid in everyone:
                os.kill(pid, number)
            time.sleep(5 * (number == signal.SIGSTOP))
        kept = root / "result.adhex-progress"
        assert until(lambda: list(kept.glob("*/progress-*.entry")), 60, 0.01), "nothing was kept"
        assert run.poll() is None, "the fit ended too soon"
        for pid in everyone:
            os.kill(pid, signal.SIGKILL if CONTROL else signal.SIGTERM)
        run.communicate(timeout=30)
    finally:
        run.kill()
        run.wait()
    left = f"the reboot left {'its' if kept.exists() else 'no'} progress"
    if out.exists():
        left += f", and a result of {summary(out)[1]} iterations of {summary(root / 'calm')[1]}"
    again = subprocess.run([*command, out], capture_output=True, text=True)
    went_on = again.returncode == 0 and "taken from the archive" in again.stderr
    said = again.stderr.strip().splitlines()[-1].replace(f"{root}/", "")
    end(
        "second-1",
        not went_on or summary(out) != summary(root / "calm"),
        f"{left}. The same command "
        + ("went on" if went_on else f"exited with {again.returncode}: {said}"),
    )
