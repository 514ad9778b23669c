"""A forward job with its own archive runs on a lasting cluster of ten nodes. After 4,000 steps, the
leader and all nodes that keep no records die. It must go on from its archive, and not from step 0.
In the control another keeper dies in the leader's place."""

import sys
import time

from cases.bounds.kit import BALL
from cases.harness.cluster import cluster
from cases.outside.kit import CONTROL, wait, write_fit
from cases.suspects.kit import archived_run


def archived_steps():
    entries = c.root.glob("archive/*/progress*.entry")
    return max((int(entry.name.split("-")[5]) for entry in entries), default=0)


STEPS = 20000
with cluster(10) as c:
    grid = {"shape": [48, 24, 8], "spacing": 0.25, "blocks": [10, 2, 1]}
    resources = {"save_every": 1000}
    beats = [{"stimulus": [BALL]}]  # It has no input to lose.
    job = write_fit(
        c.root, 0, steps=STEPS, grid=grid, resources=resources, beat=beats, kind="forward"
    )
    time.sleep(5)  # All nodes must take part.
    run, id = archived_run(c, job, "--archive-every=0")
    try:
        assert wait(lambda: archived_steps() >= 4000, 150)
        leader = c.one("status")["leader"]
        keepers = [node for node in c.nodes if len(c.pids(node)) > 1]
        keeper = next(node for node in keepers if (node == leader) != CONTROL)
        c.kill(keeper, *set(c.nodes) - set(keepers))
        had, seen, told = archived_steps(), [], None
        end = time.time() + 45
        while run.poll() is None and time.time() < end:
            for status in c("status", id, limit=10)[1]:
                seen.append((status.get("phase"), status.get("step")))
                told = status
            time.sleep(0.2)
        print(told, list(dict.fromkeys(seen)), sep="\n")
    finally:
        run.kill()
assert len(set(seen)) > 2, "the job did not move"
back = min((step for phase, step in seen if phase == "forward" and step), default=had)
holds = back >= had - 1000
print(f"errands-8 {'holds' if holds else 'FAILS'}: step {had} was archived; it went back to {back}")
sys.exit(not holds)
