"""A ten Tusscher cable of 60 mm is given `velocity_l = 0.6` and one `k_o` for all cells. Either
the job is refused with exit code 2 and told to use S/m, or its plane front has that velocity to
1% in the second half. The default `k_o`, 5.4, must run. So must the control, which has
Mitchell-Schaeffer cells. They start at rest."""

from cases.models.own import CONTROL
from cases.numerics.jobs import call, finish

CELLS, SPACING, VELOCITY = 600, 0.1, 0.6
MODELS = [{"name": "ten-tusscher", "k_o": k_o} for k_o in (8.0, 7.0, 4.0, 5.4)]
if CONTROL:
    MODELS = [{"name": "mitchell-schaeffer"}, {"name": "mitchell-schaeffer", "tau_in": 0.2}]
wrong, said = False, []
for model in MODELS:
    pacing = {
        "lo": [-1, -1, -1],
        "hi": [1.5, 1, 1],
        "duration": 2,
        "amplitude": 0.5 if CONTROL else 50,
    }
    done = call(
        "run",
        {
            "kind": "forward",
            "grid": {"shape": [CELLS, 1, 1], "spacing": SPACING},
            "time": {"duration": 160},
            "model": model,
            "tissue": {"velocity_l": VELOCITY, "velocity_t": VELOCITY},
            "beat": [{"stimulus": [pacing]}],
        },
    )
    name = f"k_o = {model['k_o']}" if "k_o" in model else model["name"]
    if done.code == 2:
        rightly = not CONTROL and model["k_o"] != 5.4 and "S/m" in done.info["error"]
        wrong |= not rightly
        said.append(
            f"{name} is refused" if rightly else f"{name} is wrongly refused: {done.info['error']}"
        )
        continue
    assert done.code == 0, done.info
    times = done.arrays["activation_0"].ravel()
    speed = 60 * SPACING / (times[560] - times[500])
    wrong |= not abs(speed / VELOCITY - 1) <= 0.01
    said.append(f"{name}: {speed:.4f} m/s ({100 * (speed / VELOCITY - 1):+.1f}%)")
finish(not wrong, f"velocity_l = {VELOCITY} gives, with exit code 0, " + "; ".join(said))
