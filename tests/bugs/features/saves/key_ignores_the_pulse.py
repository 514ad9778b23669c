"""A job takes a source of a 0.5.0 result, which has no `pulse` mark. The user adds the mark to get
the contained pulse, and submits that job with the same key.

It is another job with another result, so it must be refused. With `control`, the user changes the
source's amplitude instead.
"""

import adhex
from cases.engine.kit import CONTROL, end

OLD = {"stimulus": 0, "center": [4.1, 4, 0], "first_center": [4, 4, 0], "found": False}
OLD |= {"start": 0.0, "radius": 2.0, "duration": 2.0, "amplitude": 0.5}


def job(source):
    return adhex.Job(
        {
            "kind": "gradient",
            "grid": {"shape": [32, 32, 1], "spacing": 0.5},
            "time": {"duration": 55},
            "tissue": {"sigma_l": 0.45, "sigma_t": 0.45},
            "beat": [{"stimulus": [source], "observed": 15.0}],
        }
    )


changed = job(OLD | ({"amplitude": 0.6} if CONTROL else {"pulse": "contained"}))
with adhex.Cluster(nodes=1, threads=1) as cluster:
    first = cluster.submit(job(OLD), key="monday")
    first.wait()
    try:
        second = cluster.submit(changed, key="monday")
    except adhex.BadInputError as error:
        end("engine-2", False, error)
    got, right = second.result(), cluster.run(changed)
off = abs(got.gradient("sigma_l") - right.gradient("sigma_l")).max()
end(
    "engine-2",
    got.digest != right.digest,
    f"the changed job got the id {second.id} of job {first.id}, and a gradient that is "
    f"{off / abs(right.gradient('sigma_l')).max():.1e} of its largest entry off its own",
)
