"""A cluster of four keeps some thousands of pieces. On one node, reading one file never returns, as
over a bad sector, and the disk's other requests work. Another node, which is sound, is drained. Two
sound machines have that piece. The drain must end, or `status` must name the disk in its way.

In the control that read fails with EIO."""

from cases.harness.hosts import job, lab, sh, until
from cases.ledger.kit import CONTROL, files
from cases.records.keepers import conclude, settle

STUCK = r"""
#define _GNU_SOURCE
#include <errno.h>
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
    FAULT;
  return syscall(SYS_pread64, fd, to, n, at);
}
"""

with lab(4) as c:
    for node in c.nodes:  # On a busy disk, another read is soon late too.
        sh("mount", "-t", "tmpfs", "disk", c.disk(node))
    fault = (
        'return unlink(getenv("STUCK_NAME")), errno = EIO, -1' if CONTROL else "for (;;) pause()"
    )
    sh(
        "cc",
        "-shared",
        "-fPIC",
        f"-DFAULT={fault}",
        "-xc",
        "-",
        "-o",
        c.root / "stuck.so",
        text=STUCK,
    )
    c.start("h0", env={"LD_PRELOAD": c.root / "stuck.so", "STUCK_NAME": c.root / "name"})
    for node in c.nodes[1:]:
        c.start(node)
    settle(c)
    file = job(c.root / "job", shape=(32, 32, 32), steps=20, blocks=(8, 8, 8))
    file.write_text('accept=["all"]\n' + file.read_text())
    assert c.result(c.submit(file), limit=200)["rc"] == 0

    def three_copies():
        return sum(len(files(c, [node])) for node in c.nodes) == 3 * len(files(c, c.nodes))

    assert until(three_copies, 60, 1)
    name = min(files(c, ["h0"], "input") & files(c, ["h3"]))
    (c.root / "name").symlink_to(name)
    c.spawn("cluster", "drain", "h3")
    until(lambda: not files(c, ["h3"]), 75, 1)
    left, s = files(c, ["h3"]), until(c.status, 30)
    notes = {node["name"]: (node["state"], node["note"]) for node in s["nodes"]}
    conclude(
        left
        and f"after 75 s h3 still has {len(left)} pieces. The stuck one is on "
        f"{[node for node in c.nodes if name in files(c, [node])]}. {notes}; {s['warnings']}",
        "the drain ended",
    )
