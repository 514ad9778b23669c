"""The node of `adhex run` is paused for 75 s, as when a user stops the busy process for a while,
and then goes on. "A job is never refused for a silent node." In the control the pause lasts 20
s."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import numpy as np
from cases.clients.desk import CONTROL, end, scratch, times, verdict
from cases.harness.cluster import ADHEX, family, fit, job

with scratch() as folder:
    shape = (32, 32, 12)
    np.save("lat.npy", times(shape, 0.5) * (1 + 0.1 * np.sin(np.indices(shape)[1] / 4)))
    file = job(
        folder / "fit.toml",
        "fit",
        shape,
        1000,
        (1, 1, 1),
        observed="lat.npy",
        more=fit(40) + "coarse=false\nsmoothness=0\n",
    )
    file.write_text('accept="all"\n' + file.read_text())
    run = subprocess.Popen(
        [ADHEX, "run", file, "--out", "result", "--threads", "1"],
        text=True,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        start_new_session=True,
    )
    try:
        next(line for line in run.stderr if line.split()[:1] == ["5"])  # The row of iteration 5.
        node = family(run.pid)[1]
        os.kill(node, signal.SIGSTOP)
        with contextlib.suppress(subprocess.TimeoutExpired):
            run.wait(20 if CONTROL else 75)
        with contextlib.suppress(ProcessLookupError):
            os.kill(node, signal.SIGCONT)
        said = run.communicate(timeout=150)[1].strip().splitlines()[-1:]
    finally:
        end(run)
    written = Path("result/result.json").exists()
verdict(
    [
        f"after 5 iterations it exits with {run.returncode}, and writes "
        f"{'a' if written else 'no'} result: {said}"
    ]
    * (run.returncode != 0),
    "the fit went on, and gave its result",
)
