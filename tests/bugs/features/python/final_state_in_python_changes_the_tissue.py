"""S1-S2 in m/s, with `initial=first.final_state()` as the manual has it for Python. Two runs in a
row must end as one long run does. The control uses `initial_from`."""

import adhex
from cases.bindings.kit import CONTROL, folder, sphere, verdict

job = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [48, 32, 1], "spacing": 0.25},
        "time": {"dt": 0.025, "steps": 1600},
        "tissue": {"velocity_l": 0.5, "velocity_t": 0.3},
        "beat": [paced := {"stimulus": [sphere(1, 1)], "final_state": True}],
    }
)
wrong = []
with folder() as root, adhex.Cluster(threads=1) as cluster:
    for interval in 400, 600:
        first = cluster.run(job.replace(time={"steps": 40 * interval}))
        first.save(saved := root / str(interval))
        both = paced | {"stimulus": [sphere(1, 1), sphere(1, 1, start=interval)]}
        whole = cluster.run(job.replace(time={"steps": 40 * interval + 1600}, beat=[both]))
        start = {"initial_from": saved} if CONTROL else {"initial": first.final_state()}
        try:
            second = cluster.run(job.replace(beat=[paced | start]))
            if off := abs(second.final_state()["h"] - whole.final_state()["h"]).max():
                wrong.append(f"S2 at {interval} ms: h is {off:.2g} off")
        except adhex.BadInputError as error:
            wrong.append(f"S2 at {interval} ms: {error}")
verdict(not wrong, "; ".join(wrong))
