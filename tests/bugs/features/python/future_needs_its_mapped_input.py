"""A sweep saves each job's recording under one name, maps it as the manual says, and submits. The
futures "go on whatever happens to the caller" and "can be pickled", as when a pool's worker returns
one. So must their results. In the control each recording has a file of its own."""

import pickle

import adhex
import numpy as np
from cases.clients.desk import CONTROL, scratch, small, times, verdict

faults = []
with scratch(), adhex.Cluster(threads=1) as cluster:
    futures = []
    for number, speed in enumerate((0.4, 0.5)):
        np.save(file := f"lat{number * CONTROL}.npy", times(speed=speed))
        futures.append(cluster.submit(small(observed=np.load(file, mmap_mode="r"), accept="all")))
    result = futures[0].result()
    for name, thing in ("future", futures[0]), ("result", result):
        try:
            copy = pickle.loads(pickle.dumps(thing))
            assert (copy.result() if name == "future" else copy).digest == result.digest
        except adhex.Error as error:
            faults.append(f"the first {name} can't be pickled: {error}")
verdict(faults, "the first future and its result can be pickled")
