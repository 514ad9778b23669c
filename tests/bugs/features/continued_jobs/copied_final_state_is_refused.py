"""S1-S2 in m/s. The first run's `final_state()` is pickled, as for a pool of processes, or copied.

A second run must go on from it as from the state itself, which the control uses.
"""

import copy
import pickle

import adhex
from cases.bindings.kit import CONTROL, folder, sphere, verdict

PACED = {"stimulus": [sphere(1, 1)], "final_state": True}
job = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [48, 32, 1], "spacing": 0.25},
        "time": {"dt": 0.025, "steps": 1600},
        "tissue": {"velocity_l": 0.5, "velocity_t": 0.3},
        "beat": [PACED],
    }
)
refused = []
with folder(), adhex.Cluster(threads=1) as cluster:
    state = cluster.run(job.replace(time={"steps": 16000})).final_state()
    for same in pickle.loads(pickle.dumps(state)), copy.deepcopy(state):
        try:
            cluster.run(job.replace(beat=[PACED | {"initial": state if CONTROL else same}]))
        except adhex.BadInputError as error:
            refused.append(str(error))
verdict(not refused, f"{len(refused)} of 2 are refused: {refused[:1]}")
