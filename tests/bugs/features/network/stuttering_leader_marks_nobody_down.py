"""The leader's machine stutters, as when it swaps: it stands still for 0.75 s, and runs for 0.35
s. That is too short to be deposed. Another node of a job then stalls for good. It must be marked
down within 45 s, which is over twice the largest limit. With `control` the leader's pauses are
0.4 s."""

import os
import signal
import threading
import time

from cases.harness.hosts import lab, now, until
from cases.network.net import CONTROL, brief, plain, states, up, verdict, watch

with lab(5) as c:
    s = up(c)
    leader, stalled, over = (
        s["leader"],
        next(n for n in c.nodes if n not in s["keepers"]),
        threading.Event(),
    )
    id = c.submit(plain(c.root / "job.toml", steps=20000))
    assert stalled in watch(c, id, lambda s: s["step"], 30)["nodes"]

    def stutter():
        pid = c.pids(leader)[0]
        while not over.is_set():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.4 if CONTROL else 0.75)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.35)

    (thread := threading.Thread(target=stutter)).start()
    c.kill(stalled, number=signal.SIGSTOP)
    began, down = now(), until(lambda: (states(c) or {}).get(stalled) == "down", 45)
    took, s = now() - began, until(lambda: c.status(id), 20)
    over.set()
    thread.join()
    verdict(
        down,
        f"{leader} led, {s['leader']} leads; {stalled} is {'down' if down else 'still up'} after "
        f"{took:.0f} s; {brief(s)}",
    )
