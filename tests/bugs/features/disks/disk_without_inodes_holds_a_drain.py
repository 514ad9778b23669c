"""One disk of four has no inode left, and `status` says that it is full. Another node is drained.
Every piece gets two sound copies, and no disk has room for a third, so the drain must end, and the
warning of lacking copies must go.

In the control that disk has no byte left instead."""

import contextlib
import itertools
import sys

from cases.harness.hosts import job, lab, sh, until
from cases.records.keepers import conclude, start

CONTROL = "control" in sys.argv[1:]


def note(c, node):
    return next((n["note"] for n in (c.status() or {}).get("nodes", []) if n["name"] == node), "")


with lab(4) as c:
    sh("mkfs.ext4", "-q", "-m0", "-N", 2000, c.root / "h3.img", "256M")
    c.mount("h3")
    start(c)
    for seed in range(3):
        assert c.result(c.submit(job(c.root / f"job{seed}", seed=seed)))["rc"] == 0
    if CONTROL:
        c.fill("h3")
    else:
        with contextlib.suppress(OSError):
            for number in itertools.count():
                (c.disk("h3") / f"other-{number}").touch()
    c.one("cluster", "drain", "h2")
    drained = until(lambda: "drained" in note(c, "h2"), 90, 1)
    s = until(c.status, 30)
    held = [set(c.pieces(host)) for host in ("h0", "h1", "h2")]
    words = (
        f"h2 is {'drained' if drained else 'not drained after 90 s'}; it has {len(held[2])} "
        f"pieces, of which {len(held[2] & held[0] & held[1])} are on both h0 and h1. "
        f"h3: {note(c, 'h3')!r}; warnings: {s['warnings']}"
    )
    conclude(not drained and words, words)
