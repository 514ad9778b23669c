"""Three machines are replaced in turn, as operating.md says: the old name, and an empty folder.
Before the next, the operator waits until `status` shows all nodes up, all keepers serving, and
no warning or note, other than that a node is slow. By then the new machine must have its copies,
and the results must be kept. `control` also waits until the files are there.

The first new disk is slow, so that its copies take over 100 s. The others get 90 s. So no
warning of a fixed length will do."""

import shutil
import threading
import time

from cases.harness.hosts import job, lab, now, until
from cases.operator.ops import CONTROL, begin, stop, wrong_ones
from cases.records.keepers import conclude, sound, start


def calm():
    return (s := sound(c)) and all(
        not n["note"] or n["note"].startswith("slow: ") for n in s["nodes"]
    )


def held(node):
    return {file.name for file in c.data(node).glob("pieces-*/[!.]*")}


def lacks(node):
    """The files that all nodes had, and that another one still has."""
    return (files & set.union(*map(held, c.nodes))) - held(node)


with lab(3, shim=True) as c:
    start(c)
    jobs, early = [], []
    for seed in (1, 2, 3):
        id = c.submit(job(c.root / f"job{seed}", seed=seed, blocks=(4, 3, 2)))
        result = c.result(id)
        assert result["rc"] == 0 and result["saved"], result
        jobs.append((id, result["bits"]))
    time.sleep(4)
    files = set.intersection(*map(held, c.nodes))
    assert len(files) >= 300, len(files)
    for node, slow in zip(c.nodes, (100, 0, 0), strict=False):
        stop(c, node)
        shutil.rmtree(c.data(node))
        if slow:
            c.fail(node, "fsync", wait_ms=1500)
            recovery = threading.Timer(slow, c.fail, [node])
            recovery.daemon = True
            recovery.start()
        begin(c, node)
        began = now()
        time.sleep(1)
        if not until(lambda node=node: calm() and not (CONTROL and lacks(node)), slow + 90):
            conclude(
                f"after {now() - began:.0f} s {node} lacks {len(lacks(node))} files, and "
                f"`status` warns: {(c.status() or {}).get('warnings')}",
                "",
            )
        if lacking := len(lacks(node)):
            early.append(
                f"`status` was calm after {now() - began:.0f} s, while {node} lacked {lacking} "
                f"of {len(files)} files"
            )
        print(f"{node} lacks {lacking} of {len(files)} files after {now() - began:.0f} s")
    wrong = wrong_ones(c, jobs)
    faults = early[:1] + [f"{len(wrong)} of 3 results are gone: {one}" for one in wrong[:1]]
    conclude(". ".join(faults), "the results are kept")
