"""What these cases share. They run on a throw-away local cluster: see harness/cluster.py.
ADHEX names the program."""

import contextlib
import ctypes
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

now = time.monotonic
ENDED = ("done", "refused", "cancelled")
ESTIMATED = 1.001e-12  # With any looser tolerance than the default, estimates guard the band.


def job(
    path,
    kind="gradient",
    shape=(48, 48, 24),
    steps=1000,
    blocks=(2, 2, 1),
    beats=1,
    stimulus="",
    more="",
):
    text = (
        f'kind="{kind}"\naccept=["coarse-grid","unreached-tissue"]\n[grid]\nshape={list(shape)}\n'
        f"spacing=0.25\nblocks={list(blocks)}\n"
        f"[time]\ndt=0.03\nsteps={steps}\n[tissue]\nsigma_l=0.3\nsigma_t=0.1\n"
    )
    for beat in range(beats):
        centre = [shape[0] / 8 - beat / 16, shape[1] / 8, (shape[2] - 1) / 8]
        text += (
            f"[[beat]]\nobserved=10.0\noffset=0\n"
            f"stimulus=[{{center={centre},radius=1.2,duration=2,amplitude=0.5{stimulus}}}]\n"
        )
    Path(path).write_text(text + more)
    return path


def save_last_time(folder, path):
    """Records only a result's last activation, 0.01 ms late. Past 113 ms, that time's last bit
    could take the loss past its bound. So with the `tolerance` ESTIMATED, the beat is run again
    densely after its forward pass."""
    times = np.load(folder / "activation_0.npy")
    last = np.arange(times.size).reshape(times.shape) == np.nanargmax(times)
    np.save(path, np.where(last, times + 0.01, np.nan))


def fit(iterations, more=""):
    return (
        f'[fit]\nparameters=["sigma_l"]\nbounds={{sigma_l=[0.05,0.4]}}\niterations={iterations}\n'
        f'regulariser="smoothness"\nsmoothness=0.005\npinned=true\n{more}\n'
    )


def result(c, id, *words, limit=60):
    """result.json, or the error's text."""
    out = c.root / f"out-{now()}"
    code, lines = c("result", id, "--out", out, *words, limit=limit)
    return (
        json.loads((out / "result.json").read_text())
        if code == 0
        else f"exit {code}: {lines[-1].get('error') if lines else ''}"
    )


def status(c, *id):
    code, lines = c("status", *id, "--timeout", 10, limit=15)
    return lines[-1] if code == 0 else None


def wait(c, id, test, limit):
    """The first status that passes the test or has ended, or the last one."""
    end, last = now() + limit, None
    while now() < end:
        last = status(c, id) or last
        if last and (last["state"] in ENDED or test(last)):
            break
        time.sleep(0.05)
    return last


def restart(c, node, **env):
    before, c.env = c.env, {**c.env, **env}
    c.one("cluster", "restart-node", node, "--dir", c.dir)
    c.env = before


def all_up(c, limit=40):
    end = now() + limit
    while now() < end:
        s = status(c)
        if (
            s
            and all(n["state"] == "up" for n in s["nodes"])
            and not any("keeper" in w for w in s["warnings"])
        ):
            return s
        time.sleep(0.2)
    raise AssertionError("the nodes did not all come up")


# Once the file HANG_FILE exists, every block's computation in this process hangs when it next
# clears an array.
HANG = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
void* memset(void* to, int byte, size_t n) {
  char name[17];
  if (n >= 4096 && getenv("HANG_FILE") && !prctl(PR_GET_NAME, name) && !strcmp(name,
      "adhex-compute"))
    while (!access(getenv("HANG_FILE"), F_OK)) sleep(1);
  void* at = to;
  __asm__ volatile("rep stosb" : "+D"(at), "+c"(n) : "a"(byte) : "memory");
  return to;
}
"""


def sicken(c, node):
    """Restarts the node so that its computations hang while the returned file exists. Needs cc."""
    subprocess.run(
        ["cc", "-O1", "-fno-builtin", "-shared", "-fPIC", "-xc", "-", "-o", c.root / "hang.so"],
        input=HANG,
        text=True,
        check=True,
    )
    c.kill(node)
    restart(c, node, LD_PRELOAD=str(c.root / "hang.so"), HANG_FILE=str(c.root / "hang"))
    all_up(c)
    return c.root / "hang"


@contextlib.contextmanager
def frozen_threads(pid):
    """Stops the process's compute threads, and no other, as a debugger would. Needs the right to
    trace it."""
    ptrace = ctypes.CDLL(None, use_errno=True).ptrace
    threads = [
        int(t.name)
        for t in Path(f"/proc/{pid}/task").iterdir()
        if (t / "comm").read_text().strip() == "adhex-compute"
    ]
    for thread in threads:
        assert ptrace(0x4206, thread, None, None) == 0 == ptrace(0x4207, thread, None, None), (
            os.strerror(ctypes.get_errno())
        )
        os.waitpid(thread, 0x40000000)
    try:
        yield
    finally:
        for thread in threads:
            ptrace(17, thread, None, None)


class Work:
    """The processor seconds that the nodes have used since it was made: a clock that a loaded
    machine does not bend."""

    def __init__(self, c):
        self.c, self.last, self.first = c, {}, 0
        self.first = self()

    def __call__(self):
        for pid in [p for n in self.c.nodes for p in self.c.pids(n)[:1]]:
            for task in Path(f"/proc/{pid}/task").glob("*"):
                with contextlib.suppress(OSError):
                    name, rest = (task / "stat").read_text().rsplit(")", 1)
                    if name.endswith("adhex-compute"):
                        self.last[task.name] = sum(map(int, rest.split()[11:13])) / os.sysconf(
                            "SC_CLK_TCK"
                        )
        return sum(self.last.values()) - self.first


def kill_one(c, s):
    """Kills and restarts a node of the job, a keeper only if need be. Returns the status once
    the job has noticed."""
    node = min(s["nodes"], key=lambda n: (n == s["leader"], n in ("n0", "n1", "n2")))
    c.kill(node)
    after = wait(c, s["id"], lambda t: t["epoch"] > s["epoch"], 30)
    restart(c, node)
    return after


def submit_short_beats(c, write):
    """Submits the job that write(steps) gives, with as many steps as make a beat last about 0.4
    s on this machine, as loaded as it is."""
    steps = 400
    for attempt in range(4):
        id = c.one("submit", write(steps))["id"]
        first, start = wait(c, id, lambda s: s["beat"] >= 1, 30)["beat"], now()
        beats = wait(c, id, lambda s, first=first: s["beat"] >= first + 6, 12)["beat"] - first
        each = (now() - start) / max(beats, 1)
        if 0.3 < each < 0.6 or attempt == 3:
            return id
        c.one("cancel", id)
        steps = min(max(int(steps * 0.4 / each), 48), 3000)


def verdict(holds, words):
    print(f"{Path(sys.argv[0]).stem} {'holds' if holds else 'FAILS'}: {words}")
    sys.exit(0 if holds else 1)
