"""On two machines, one fsync of one piece of a result never returns, and all later calls work. That
piece must be copied anew, so that the job and the next one end. The control fails it with EIO."""

import os
import subprocess
import tempfile
from pathlib import Path

from cases.bounds.kit import forward
from cases.harness.cluster import cluster
from cases.suspects.kit import CONTROL, until, verdict

STUCK = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  char path[400] = {0}, link[40];
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 399) > 0 && strstr(path, "n1/data/pieces-1/.precious-") &&
      unlink(getenv("STUCK_FLAG")) == 0)
    FAULT;
  return syscall(SYS_fsync, fd);
}
"""

with tempfile.TemporaryDirectory() as name:
    fault = "return errno = EIO, -1" if CONTROL else "for (;;) pause()"
    words = ["cc", "-shared", "-fPIC", f"-DFAULT={fault}", "-xc", "-", "-o", f"{name}/stuck.so"]
    subprocess.run(words, input=STUCK, text=True, check=True)
    os.environ.update(LD_PRELOAD=f"{name}/stuck.so", STUCK_FLAG=str(flag := Path(name) / "flag"))
    with cluster(2) as c:
        job = forward(c.root / "job.json", [32, 32, 16], blocks=(1, 1, 1))
        flag.touch()
        ids = [c.one("submit", job)["id"]]
        assert until(lambda: not flag.exists(), 60), "nothing synced a piece"
        ids.append(c.one("submit", job)["id"])
        code, _ = c("result", ids[1], "--out", c.root / "out", limit=90)
        said = [(s["state"], s["note"]) for s in (c.one("status", id) for id in ids)]
verdict(code != 0, f"the next job's result {'came' if code == 0 else 'did not come'}: {said}")
