"""With the cluster down, status(), done(), cancel() and results() are "as the commands", which
give up after 30 s. In the control it stays up."""

import contextlib
import threading
import time

import adhex
from cases.clients.desk import CONTROL, small, verdict
from cases.harness.cluster import cluster

with cluster(3) as c:
    file, returned = c.dir / "cluster.toml", set()
    id = adhex.Cluster(file).submit(small()).id
    calls = {
        "cluster.status": lambda lab: lab.status(),
        "cluster.results": lambda lab: lab.results(),
        "future.done": lambda lab: lab.future(id).done(),
        "future.cancel": lambda lab: lab.future(id).cancel(),
    }
    labs = {name: adhex.Cluster(file) for name in calls}
    for lab in labs.values():
        lab.future(id).wait()
    if not CONTROL:
        c.kill(*c.nodes)

    def ask(name):
        with contextlib.suppress(Exception):
            calls[name](labs[name])
        returned.add(name)

    for name in calls:
        threading.Thread(target=ask, args=[name], daemon=True).start()
    deadline = time.time() + 90
    while len(returned) < len(calls) and time.time() < deadline:
        time.sleep(0.2)
waiting = sorted(set(calls) - returned)
verdict(
    [f"after 90 s, {', '.join(waiting)} still wait"] * bool(waiting),
    "every call returned or gave up",
)
