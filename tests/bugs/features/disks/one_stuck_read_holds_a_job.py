"""A cluster of three keeps some thousands of pieces. On the node that computes, reading one input's
file never returns, as over a bad sector. The disk's other requests work. A job needs that input,
which two other machines have, so it must end.

In the control every read of that disk hangs. It is a race with the scrub."""

import time

from cases.harness.hosts import job, lab, sh, until
from cases.ledger.kit import CONTROL, files
from cases.records.keepers import conclude, settle

STUCK = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void* to, size_t n, off_t at) {
  char path[400] = {0}, link[40], name[200] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 399) > 0 && strstr(path, "/pieces-1/") &&
      readlink(getenv("STUCK_NAME"), name, 199) > 0 && strstr(path, name))
    for (;;) pause();
  return syscall(SYS_pread64, fd, to, n, at);
}
"""

with lab(3) as c:
    sh("mount", "-t", "tmpfs", "disk", c.disk("h0"))  # On a busy disk, other reads are late too.
    sh("cc", "-shared", "-fPIC", "-xc", "-", "-o", c.root / "stuck.so", text=STUCK)
    env = {"LD_PRELOAD": c.root / "stuck.so", "STUCK_NAME": c.root / "name"}
    c.start("h0", env=env)
    for node in c.nodes[1:]:
        c.start(node, memory="1MiB")  # Only h0 gets blocks.
    settle(c)
    file = job(c.root / "job", shape=(48, 48, 16), blocks=(1, 1, 1))
    file.write_text('accept=["all"]\n' + file.read_text())
    first = c.result(c.submit(file))
    assert until(lambda: files(c, ["h0"], "input") == files(c, c.nodes, "input"), 30)
    name = min(files(c, ["h0"], "input"))
    for seed in range(3):
        old = job(c.root / f"old{seed}", shape=(32, 32, 32), steps=20, blocks=(8, 8, 8), seed=seed)
        old.write_text('accept=["all"]\n' + old.read_text())
        assert c.result(c.submit(old), limit=200)["rc"] == 0
    assert until(lambda: c.whole() and len(files(c, ["h0"])) == len(files(c, c.nodes)), 120, 1)
    c.kill("h0")
    c.start("h0", env=env)
    time.sleep(35)  # Its scrub has now begun a lap of them all, as it mostly has on a larger disk.
    settle(c)
    (c.root / "name").symlink_to("/pieces-1/" if CONTROL else name)
    id = c.submit(file)
    second, shown, s = c.result(id, limit=120), until(lambda: c.status(id), 30), until(c.status, 30)
    conclude(
        second.get("bits") != first["bits"]
        and f"after 120 s the job is {shown['state']}, at {shown['stage']}, beside "
        f"{len(files(c, ['h0']))} pieces. Nodes' notes: {[n['note'] for n in s['nodes']]}; "
        f"warnings: {s['warnings'] + shown['warnings']}",
        "the job ended with its bits",
    )
