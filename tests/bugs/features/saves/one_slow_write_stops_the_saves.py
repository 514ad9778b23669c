"""A fit's mask has a speck of tissue. The disks are slow for a few seconds as its first gradient
ends, and sound ever after. A node dies late in the reverse pass of its third gradient, and "a
crash deep in the reverse pass does not force a full rerun". With `control` the disks are never
slow. Needs cc."""

import subprocess
import sys

from cases.harness.cluster import cluster
from cases.recovery.tools import ENDED, fit, now, verdict, wait
from cases.stages.kit import next_epoch, slab

STEPS = 12000
# While the file SLOW_FILE exists, a piece's sync takes 2 s.
SLOW = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(int call, int fd) {
  char link[64], path[1024] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 1023) > 0 && !strstr(path, "records") &&
      !access(getenv("SLOW_FILE"), F_OK))
    sleep(2);
  return syscall(call, fd);
}
int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
"""

with cluster(3) as c:
    slow, library = c.root / "slow", c.root / "slow.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(compiler, input=SLOW, text=True, check=True)
    c.kill(*c.nodes)
    c.env |= {"LD_PRELOAD": str(library), "SLOW_FILE": str(slow)}
    c.one("cluster", "up", "--dir", c.dir, "--threads", 2)
    id = c.one("submit", slab(c, "fit", STEPS, True, more=fit(5, "coarse=false")))["id"]
    saved, since, saves = None, now(), {}
    while (s := wait(c, id, lambda s: True, 20))["state"] not in ENDED:
        at = (s["saved_evaluation"], s["saved_phase"], s["saved_step"])
        if at != saved:
            saved, since = at, now()
            if s["saved_step"]:
                saves[at[0]] = saves.get(at[0], 0) + 1
        is_late = s["phase"] == "reverse" and 0 < s["step"] < STEPS // 4
        if s["evaluation"] > 0:
            slow.unlink(missing_ok=True)
        elif s["phase"] == "reverse" and s["step"] < STEPS // 2 and "control" not in sys.argv:
            slow.touch()
        if s["evaluation"] >= 2 and is_late:
            break
    assert s["state"] == "running" and s["epoch"] == 1, s
    unsaved = now() - since
    c.kill(min(s["nodes"], key=s["leader"].__eq__))
    after = next_epoch(c, s)
where = "evaluation {evaluation}, {phase} step {step}".format
verdict(
    (after["saved_evaluation"], after["saved_phase"]) >= (s["evaluation"], "reverse"),
    f"saves by evaluation: {saves}; at {where(**s)} of {STEPS} there had been none for "
    f"{unsaved:.0f} s; after a crash the job is at {where(**after)}",
)
