"""Two machines keep their pieces on disks of their own. The second one's node is killed while it
syncs the folder of an input that it has just renamed, and starts again. `submit` then prints the
id, and the second machine has a power cut. The input must be on both disks. `control` kills the
node before the rename."""

import json
import os
import time

from cases.harness.hosts import job, lab, sh, until
from cases.leads.trail import files
from cases.operator.ops import CONTROL
from cases.records.keepers import conclude, finish, settle, start

SLOW = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  char link[40], path[600] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  const char* end = getenv("SLOW_END");
  long size = readlink(link, path, 599) - (long)strlen(end);
  if (size > 0 && strstr(path, "/pieces-1") && !strcmp(path + size, end)) sleep(5);
  return syscall(SYS_fsync, fd);
}
"""

with lab(2, disk_mib=512) as c:
    sh("cc", "-shared", "-fPIC", "-xc", "-", "-o", c.root / "slow.so", text=SLOW)
    c.data = lambda host: c.root / f"{host}-data"
    for host in c.nodes:
        (c.disk(host) / "pieces-1").mkdir()
        c.data(host).mkdir()
        (c.data(host) / "pieces-1").symlink_to(c.disk(host) / "pieces-1")
    start(c)
    finish(c, 1)
    c.kill("h1")
    c.start(
        "h1",
        env={
            "LD_PRELOAD": c.root / "slow.so",
            "SLOW_END": "unfinished" if CONTROL else "/pieces-1",
        },
    )
    settle(c)
    old, count = (
        files(c, c.nodes, "input-"),
        lambda: len([n for n in os.listdir(c.data("h1") / "pieces-1") if "input-" in n]),
    )
    had, file = (
        count(),
        job(c.root / "second", blocks=(1, 1, 1), seed=2, steps=400000, resources="save_every=0"),
    )
    submit = c.spawn("submit", file)
    assert until(lambda: count() == had + 2, 20)
    time.sleep(0.5)
    c.kill("h1")
    c.start("h1")
    accepted = json.loads(submit.communicate(timeout=60)[0].splitlines()[-1])
    c.cut_disk("h1")
    c.kill("h1")
    c.remount("h1")
    inputs = files(c, ["h0"], "input-") - old
    single = inputs - files(c, ["h1"])
    conclude(
        single
        and f"submit printed the id {accepted['id']}, with saved = {accepted['saved']}. After a "
        f"power cut, {len(single)} of its {len(inputs)} input pieces are on one disk",
        f"the job's {len(inputs)} input pieces are on both disks",
    )
