"""The manual's example: futures on Cluster(nodes=2). Their results are released, and saved on
both nodes. Then one node is killed. The other has every piece, so the results must still come.
In the control nothing is killed."""

import os
import pickle
import signal
import time

import adhex
from cases.clients.desk import CONTROL, own_nodes, scratch, small, verdict

faults = []
with scratch(), adhex.Cluster(nodes=2, threads=1) as local:
    futures = [local.submit(small(tissue={"sigma_t": value})) for value in (0.05, 0.1, 0.2)]
    futures[-1].wait()
    assert all(future.done() for future in futures)
    copy = pickle.dumps(futures[0])
    if not CONTROL:
        os.kill(own_nodes()[0], signal.SIGKILL)
        time.sleep(3)
    for future in futures:
        try:
            assert future.result(60).info["saved"]
        except (adhex.Error, TimeoutError) as error:
            faults.append(f"{type(error).__name__}: {error}")
    if faults:
        there = pickle.loads(copy).result(60).info["saved"]
        faults = [
            f"{len(faults)} of 3 released results give {faults[0]}; an unpickled future still "
            f"downloads the first (saved: {there})"
        ]
verdict(faults, "the three released results are delivered")
