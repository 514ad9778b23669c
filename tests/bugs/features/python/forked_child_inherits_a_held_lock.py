"""A thread runs jobs while the program forks children that run one each. Every child must end.
In the control no thread runs beside the forks."""

import os
import signal
import threading
import time

import adhex
import h5py
from cases.clients.desk import CONTROL, scratch, small, times, verdict

hung, ended = 0, 0
with scratch(), adhex.Cluster(threads=1) as local:
    with h5py.File("case.h5", "w") as file:
        file["lat"] = times()
    job, over = small(observed="case.h5:lat", accept="all", time={"steps": 10}), threading.Event()

    def keep_running():
        while not over.is_set():
            local.run(job)

    threads = [threading.Thread(target=keep_running) for _ in range(0 if CONTROL else 2)]
    for thread in threads:
        thread.start()
    deadline = time.time() + 100
    while not hung and ended < 600 and time.time() < deadline:
        children = []
        for _ in range(4):
            if (pid := os.fork()) == 0:
                try:
                    local.run(job)
                finally:
                    os._exit(0)
            children.append(pid)
        patience = time.time() + 30
        for pid in children:
            while not (done := os.waitpid(pid, os.WNOHANG)[0]) and time.time() < patience:
                time.sleep(0.002)
            if not done:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
            hung, ended = hung + (not done), ended + bool(done)
    over.set()
    for thread in threads:
        thread.join()
verdict(
    [f"{hung} of {hung + ended} forked children hang in a job that takes the others milliseconds"]
    * bool(hung),
    f"{ended} forked children ended",
)
