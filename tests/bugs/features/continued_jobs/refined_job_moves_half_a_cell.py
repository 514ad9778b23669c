"""An S2 job has half the spacing of its S1. `replace` gives it a beat from rest, or overrides both
states. The grid must stay. In the control, the S1 does not lie at the origin 0."""

import sys

import adhex
from cases.bindings.kit import CONTROL, sphere

BEAT = {"stimulus": [sphere(3, 3)]}
JOB = adhex.Job(
    {
        "kind": "forward",
        "time": {"dt": 0.02, "steps": 2000},
        "tissue": {"sigma_l": 0.25, "sigma_t": 0.15},
    }
)


def finding(cluster):
    grid = {"shape": [30, 26, 1], "spacing": 0.25, "origin": [-1 if CONTROL else 0, 0, 0]}
    s1 = JOB.replace(grid=grid, time={"steps": 22000}, beat=[BEAT | {"final_state": True}])
    second = BEAT | {"initial_from": cluster.run(s1)}
    s2 = JOB.replace(grid={"spacing": 0.125}, beat=[second])
    beats = second, BEAT, second | {"initial": {"v": 0, "h": 0.9}}
    own, rest, overridden = (
        cluster.run(s2.replace(beat=[beat])).info["job"]["origin"] for beat in beats
    )
    said = f"the origin {own} becomes {rest} from rest, and {overridden} with both states given"
    return own == rest == overridden, said


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"notebooks-6 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
