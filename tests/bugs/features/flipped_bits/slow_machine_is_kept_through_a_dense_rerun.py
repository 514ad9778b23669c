"""A machine turns slow as a gradient's beat is run again densely. The job must leave it. The
control is dense from the start."""

import os
import signal
import threading
import time

from cases.core.kit import CONTROL, note_of
from cases.harness.cluster import cluster
from cases.recovery.tools import ESTIMATED, job, now, result, save_last_time, verdict, wait

steps = []


def has_gone_back(status):
    """The first pass sleeps through most of its steps, too quickly for `status` to show them."""
    steps.append(status["step"])
    return steps[-1] < max(steps)


with cluster(4, "2GiB") as c:
    size = {"shape": (96, 96, 48), "blocks": (3, 1, 1), "stimulus": ",start=70"}
    result(c, c.one("submit", job(c.root / "truth.toml", "forward", steps=4800, **size))["id"])
    path = job(c.root / "job.toml", steps=16000, **size)
    save_last_time(next(c.root.glob("out-*")), c.root / "near.npy")
    text = path.read_text().replace("10.0", '"near.npy"')
    key = "dense=true" if CONTROL else f"tolerance={ESTIMATED}"
    path.write_text(text.replace("[time]", f"[time]\n{key}"))
    id = c.one("submit", path)["id"]
    if not CONTROL:
        s = wait(c, id, has_gone_back, 120)
        assert s["phase"] != "reverse" and s["step"] < max(steps), (s, steps)
    s = wait(c, id, lambda s: 1000 < s["step"] < 8000, 120)
    assert s["phase"] == "forward" and s["step"] < 8000 and len(s["nodes"]) > 1, s
    victim = next(n for n in reversed(s["nodes"]) if n != s["leader"])
    pid, began, first = c.pids(victim)[0], now(), s
    stop = threading.Event()

    # It runs for 4% of the time, and is never silent for long enough to be marked down.
    def stutter():
        while not stop.is_set():
            (
                os.kill(pid, signal.SIGSTOP),
                time.sleep(0.24),
                os.kill(pid, signal.SIGCONT),
                time.sleep(0.01),
            )

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        s = wait(c, id, lambda s: s["epoch"] > first["epoch"] or s["phase"] != "forward", 60)
        note = note_of(c, victim)
    finally:
        stop.set(), thread.join()
    verdict(
        s["epoch"] > first["epoch"] or s["phase"] != "forward",
        f"after {now() - began:.0f} s it is in epoch {s['epoch']} on {s['nodes']}, and went from "
        f"step {first['step']} to {s['phase']} {s['step']}. {victim} is slow. {note}",
    )
