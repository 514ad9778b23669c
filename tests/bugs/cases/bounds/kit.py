"""What the cases of this folder share."""

import json
import sys

from cases.harness.hosts import until

CONTROL = "control" in sys.argv
BALL = {"center": [1, 1, 1], "radius": 1.2, "duration": 2, "amplitude": 0.5}


def forward(path, shape, beats=1, steps=2, blocks=(3, 2, 1), **more):
    keys = {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"shape": shape, "spacing": 0.25, "blocks": blocks},
        "time": {"dt": 0.03, "steps": steps, "dense": True},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [{"stimulus": [BALL]}] * beats,
    }
    path.write_text(json.dumps({**keys, **more}))
    return path


def why(status):
    return status["waits_for"] or status["note"]


def stays_behind(c, first, later, limit):
    """The user removes each later result that can be removed. Gives the faults."""
    left = set(later)

    def over():
        left.difference_update([id for id in sorted(left) if c("remove", id)["rc"] == 0])
        return (c.status(first) or {}).get("state") == "done"

    if until(over, limit, 2):
        return []
    status = c.status(first)
    done = [id for id in sorted(left) if c.status(id)["state"] == "done"]
    assert done and "full" in why(status), status
    return [
        f"after {limit} s job {first} is {status['state']} ({why(status)}), and the "
        f"{len(done)} results that fill the disks can't be removed "
        f"({c('remove', done[0])['err'].strip()})"
    ]
