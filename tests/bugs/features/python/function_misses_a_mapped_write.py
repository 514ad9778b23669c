"""A function's recording is a .npy file that its user fills through an open `np.memmap`. After a
second filling, the function must refuse, or use it. In the control, `np.save` writes the file."""

import sys
import time

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere

SHAPE = (40, 36, 1)
JOB = {
    "kind": "gradient",
    "grid": {"shape": SHAPE, "spacing": 0.25},
    "time": {"dt": 0.04, "steps": 1400},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
    "beat": [{"observed": "times.npy", "stimulus": [sphere(0, 0)]}],
}
DISTANCE = 0.25 * np.linalg.norm(np.indices(SHAPE), axis=0)

with folder(), adhex.Cluster(threads=1) as cluster:
    times = np.lib.format.open_memmap("times.npy", "w+", np.float64, SHAPE)
    times[:] = DISTANCE / 0.4
    time.sleep(3)
    function = adhex.value_and_grad(JOB, ["sigma_l"], cluster)
    first = function([0.3])[0]
    if CONTROL:
        np.save("times.npy", DISTANCE / 0.3)
    else:
        times[:] = DISTANCE / 0.3
        times.flush()
    del times
    right = cluster.run(JOB).loss
    try:
        second = function([0.3])[0]
    except adhex.BadInputError as error:
        second = str(error)
assert right != first
holds = second != first
print(f"plugs-7 {'holds' if holds else 'FAILS'}: it gave {second}, and the file's loss is {right}")
sys.exit(not holds)
