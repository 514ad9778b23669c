"""What these cases share. They run on a throw-away local cluster: see harness/cluster.py.
ADHEX names the program."""

import contextlib
import os
import signal
import sys
import threading
import time

from cases.recovery.tools import now, status, verdict, wait

CONTROL = "control" in sys.argv[1:]


def state_of(c, node):
    s = status(c)
    return s and next(n["state"] for n in s["nodes"] if n["name"] == node)


def until(test, limit):
    end = now() + limit
    while not (found := test()) and now() < end:
        time.sleep(0.05)
    return found


@contextlib.contextmanager
def stuttering(c, node):
    """The node's process runs for 4% of the time, as on a host that swaps. It is never silent
    for long enough to be marked down."""
    pid, over = c.pids(node)[0], threading.Event()

    def stutter():
        while not over.is_set() and not CONTROL:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.7)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.03)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def note_of(c, node):
    whole = status(c)
    return (
        f"The node's note is {next(n['note'] for n in whole['nodes'] if n['name'] == node)!r}, "
        f"and the warnings are {whole['warnings']}"
    )


def judge_pace(c, id, choose_victim):
    """The job must leave the node that begins to stutter, or keep a quarter of its pace, within
    60 s."""
    first, began = wait(c, id, lambda s: s["step"] > 0, 30), now()
    s = wait(c, id, lambda s: now() > began + 2, 30)
    calm, victim = (s["step"] - first["step"]) / (now() - began), choose_victim(s)
    with stuttering(c, victim):
        for spell in range(1, 7):
            first, began = s, now()
            s = wait(c, id, lambda s, began=began: now() > began + 10, 30)
            pace = abs(s["step"] - first["step"]) / (now() - began) / calm
            if pace > 0.25 or s["state"] == "done" or victim not in s["nodes"]:
                verdict(
                    True,
                    f"after {10 * spell} s the job is on {s['nodes']}, at {pace:.0%} of its pace",
                )
        verdict(
            False,
            f"after 60 s the job is still on {s['nodes']}, in epoch {s['epoch']}, at {pace:.0%} "
            f"of its pace. {victim} stalls. {note_of(c, victim)}",
        )
