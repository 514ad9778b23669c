"""Ctrl-C comes to cluster.run(fit) at moments around the fit's end. It must return the result,
or keep it: on the cluster, with the exception, or in a folder that its notes name. In the
control Ctrl-C comes in the middle of the fit."""

import os
import random
import signal
import threading
import time
import traceback

import adhex
from cases.clients.desk import CONTROL, scratch, small, verdict
from cases.harness.cluster import cluster

job = small(
    kind="fit",
    accept="all",
    fit={
        "parameters": ["sigma_l"],
        "bounds": {"sigma_l": [0.05, 0.4]},
        "iterations": 12 if CONTROL else 2,
    },
)
lost = tried = delay = 0


def carries_result(error):
    words = [
        word.strip("'\"`.,()") for note in getattr(error, "__notes__", []) for word in note.split()
    ]
    return any(isinstance(x, adhex.Result) for x in vars(error).values()) or any(
        os.path.isfile(f"{word}/result.json") for word in words
    )


with scratch(), cluster(3) as c:
    lab, watcher = adhex.Cluster(c.dir / "cluster.toml"), adhex.Cluster(c.dir / "cluster.toml")

    def interrupt(over):
        is_due = (
            (lambda one: len(one["history"]) > 2)
            if CONTROL
            else (lambda one: one["state"] == "done")
        )
        while not over.is_set():
            if any(map(is_due, watcher.status()["jobs"])):
                time.sleep(0 if CONTROL else delay * random.uniform(0.8, 1.2))
                return os.kill(os.getpid(), signal.SIGINT)

    deadline = time.time() + 120
    while tried < (60 if CONTROL else 300) and lost < 5 and time.time() < deadline:
        over, error = threading.Event(), None
        thread = threading.Thread(target=interrupt, args=[over])
        try:
            thread.start()
            try:
                lab.run(job)
            except KeyboardInterrupt as raised:
                error = raised
            over.set()
            thread.join()
            time.sleep(0.01)
        except KeyboardInterrupt:  # After run() had returned.
            over.set()
            thread.join()
        kept = lab.status()["jobs"]
        if error and len(traceback.extract_tb(error.__traceback__)) > 1:
            lost += not kept and not carries_result(error)
        tried += 1
        delay = (
            delay * 1.2 + 0.001 if error and kept else delay / 1.2
        )  # Towards the moment at which the job goes.
        for one in kept:
            lab.future(one["id"]).cancel()
            lab.future(one["id"]).remove()
verdict(
    [f"in {lost} of {tried} runs the finished fit is neither returned nor kept"] * (lost > 2),
    f"{tried - lost} of {tried} interrupted fits are returned or kept",
)
