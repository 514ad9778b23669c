"""A pool's workers are given a temporary cluster, as the manual says. Then the program is
killed, as by `kill` or a batch system's time limit. Its cluster "ends with this process", so the
workers must get an error and end, and no node or folder may stay. In the control the program
runs to its end."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from cases.clients.desk import CONTROL, end, python, scratch, verdict

PROGRAM = """
import multiprocessing
local = adhex.Cluster(threads=1)
f = adhex.value_and_grad(small(accept="all", time={"steps": 100_000}), ["sigma_l"], local)
pool = multiprocessing.get_context("fork").Pool(2)
answer = pool.map_async(f, [np.array([0.3]), np.array([0.31])])
while len(local.status()["jobs"]) < 2:
    time.sleep(0.01)
time.sleep(0.5)
print(*family(os.getpid())[1:], flush=True)
answer.wait()
"""


def is_running(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"


with scratch() as folder:
    program = python(PROGRAM, *sys.argv[1:], stderr=subprocess.DEVNULL)
    children = list(map(int, program.stdout.readline().split()))
    try:
        assert len(children) == 3, children
        if not CONTROL:
            program.terminate()
        deadline = time.time() + 150
        while any(map(is_running, children)) and time.time() < deadline:
            time.sleep(0.2)
        left = list(filter(is_running, children))
        nodes = [pid for pid in left if b"\0node\0" in Path(f"/proc/{pid}/cmdline").read_bytes()]
        folders = len(list(folder.glob("adhex-*")))
    finally:
        for pid in filter(is_running, children):
            os.kill(pid, signal.SIGKILL)
        end(program)
verdict(
    [
        f"150 s after the program ended, {len(left) - len(nodes)} workers still wait, and "
        f"{len(nodes)} node and {folders} folder are left"
    ]
    * bool(left),
    "the workers and the node ended",
)
