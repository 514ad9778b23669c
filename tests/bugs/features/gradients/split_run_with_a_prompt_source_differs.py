"""Two runs in a row must end with the bits of one long run. Here S2 is a smooth source that starts
at the cut, as it does by default. In the control it starts 4 ms later."""

import tempfile
from pathlib import Path

from cases.grain.kit import end, error, is_control, run

site = {"center": [1, 1, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
second, start = site | {"pinned": False}, 4 * is_control()


def job(duration, **beat):
    return {
        "kind": "forward",
        "grid": {"shape": [60, 40, 1], "spacing": 0.25},
        "time": {"duration": duration, "dt": 0.05},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
        "beat": [beat | {"final_state": True}],
    }


with tempfile.TemporaryDirectory() as folder:
    first = Path(folder) / "s1"
    run(job(500, stimulus=[site]), out=first)
    split = run(job(20, initial_from=str(first), stimulus=[second | {"start": start}]))
whole = run(job(520, stimulus=[site, second | {"start": 500 + start}]))
miss = error(split["final_v_0"], whole["final_v_0"])
end(miss > 0, f"the final voltages differ by {miss:.1e}, with the notes {split['info']['notes']}")
