"""The disks have room for a long gradient's result, but not for a saved step, so it saves none.
Another user's small job then wants its memory. The long job is told to stop at a save, which it
can't make. After a while it is stopped all the same, and starts again from step 0. There is no
fault.

A job that gives up its machines must lose no work. It may save, or keep its machines. With
`control`, the disks have room."""

import time

from cases.checker.kit import CONTROL, end, lost_steps, nodes, until

STEPS = 40000
with nodes(3, memory="64MiB") as c:
    ana, ben = c.user("ana"), c.user("ben")
    c.up()
    time.sleep(3)

    def leave(mib):
        for node in c.nodes * (not CONTROL):
            c.unfill(node)
            c.fill(node, mib)

    leave(room := 5)
    assert CONTROL or until(
        lambda: all(n["free_disk"] < 8 << 20 for n in c.status()["nodes"]), 20
    ), c.status()["nodes"]
    long = c.submit(c.job("long", [72, 64, 64], [3, 2, 2], STEPS), file=ana)
    while not until(lambda: c.status(long)["nodes"], 2):
        leave(room := room + 1)
        assert room < 40, c.status(long)
    leave(room + 3)
    c.wait(long, lambda s: s["step"] > 0)
    time.sleep(6)
    before = c.status(long)
    assert CONTROL or "saves no step" in before["note"], before
    began = time.monotonic()
    small = c.submit(c.job("small", [64, 64, 56], [3, 2, 2], 40, kind="forward"), file=ben)
    ended = until(lambda: c.status(small)["state"] == "done", 60)
    waited = time.monotonic() - began
    stops = c.status(long)["recoveries"]
    assert ended or "disk" not in c.status(small)["waits_for"], c.status(small)
lost = [lost_steps(r, STEPS) for r in stops]
seen = (
    f"the small job took {waited:.0f} s; "
    f"the long one lost {lost} steps, since {[r['cause'] for r in stops]}"
)
end("checker-2", max(lost, default=0) > before["step"] / 2, seen)
