"""Uniform fibres lie along x, and the slices along z are thicker than the cells are wide. Plane
fronts run across the fibres, along y and along z. Each must have `velocity_t` to 1%, or the job
must be refused as `coarse-grid`. A note is no fix. The control has equal spacings, and must run."""

from cases.models.own import CONTROL
from cases.numerics.jobs import call, finish

wrong, said = False, []
for spacing, velocity in [([0.25, 0.25, 0.5], 0.25), ([0.25, 0.25, 1.0], 0.3)]:
    if CONTROL:
        spacing = [0.25] * 3
    for axis in (1, 2):
        top = [99, 999, 999]
        top[axis] = 2.1
        done = call(
            "run",
            {
                "kind": "forward",
                "grid": {"shape": [2, 160, 60], "spacing": spacing},
                "time": {"duration": 130},
                "tissue": {"velocity_l": 0.7, "velocity_t": velocity},
                "beat": [
                    {"stimulus": [{"lo": [-1, -1, -1], "hi": top, "duration": 2, "amplitude": 0.5}]}
                ],
            },
        )
        if done.code == 2:
            rightly = not CONTROL and "coarse-grid" in done.info["error"]
            wrong |= not rightly
            said.append(
                f"none, as {spacing} is "
                + ("refused" if rightly else f"wrongly refused: {done.info['error']}")
            )
            continue
        assert done.code == 0, done.info
        times = done.arrays["activation_0"][0].take(0, 2 - axis)
        off = 10 * spacing[axis] / (times[28] - times[18]) / velocity - 1
        wrong |= not abs(off) <= 0.01
        said.append(f"{100 * off:+.1f}% along {'xyz'[axis]} at {spacing}")
finish(not wrong, "the front's error is " + "; ".join(said))
