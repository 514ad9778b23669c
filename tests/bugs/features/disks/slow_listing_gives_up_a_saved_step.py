"""A power cut stops all three machines while a gradient is in reverse. Their disks are sound, but
each takes 50 s to list its pieces, as a cold disk with many files does. The job must go on from its
saved step, and not from further back.

In the control a listing takes 8 s."""

import json

from cases.harness.hosts import lab, sh, until
from cases.ledger.kit import CONTROL, sheet
from cases.records.keepers import conclude, start

SLOW = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static int entries;
struct dirent* readdir(DIR* folder) {
  char path[300] = {0}, link[40];
  sprintf(link, "/proc/self/fd/%d", dirfd(folder));
  // The main thread reads only the names. A disk thread's listing reads each file's inode too.
  if (readlink(link, path, 299) > 0 && strstr(path, "/pieces-1") && gettid() != getpid() &&
      !entries++)
    sleep(SECONDS);
  return ((struct dirent* (*)(DIR*))dlsym(RTLD_NEXT, "readdir"))(folder);
}
"""

with lab(3) as c:
    seconds = f"-DSECONDS={8 if CONTROL else 50}"
    sh("cc", "-shared", "-fPIC", seconds, "-xc", "-", "-o", c.root / "slow.so", text=SLOW)
    start(c)
    more = "[resources]\nsave_every=256"
    id = c.submit(sheet(c.root / "job.toml", "gradient", (64, 64, 32), (1, 1, 1), 5000, more=more))
    saved = until(lambda: (s := c.status(id)) and s["saved_phase"] == "reverse" and s, 120, 0.05)
    c.kill(*c.nodes)
    for node in c.nodes:
        c.start(node, env={"LD_PRELOAD": c.root / "slow.so"})
    c.one("result", id, "--out", c.root / "out", limit=200)
    recoveries = json.loads((c.root / "out/result.json").read_text())["recoveries"]
    story = [(each["cause"], each["saved_phase"], each["saved_step"]) for each in recoveries]
    conclude(
        [each for each in story if each[1] != "reverse"]
        and f"reverse step {saved['saved_step']} was saved, and the job went back: {story}",
        f"it went on from its saved step: {story}",
    )
