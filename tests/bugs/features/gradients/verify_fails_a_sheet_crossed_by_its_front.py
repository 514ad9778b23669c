"""A front crosses the fibres of a uniform sheet, with default cells and the automatic step.

The job is sound, so `verify` must pass. It does only if a run that has passed the check of equal
bits has them. In the control the front goes along the fibres."""

import numpy as np
from cases.exact.kit import CONTROL, finish
from cases.grain.kit import command

stimulus = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
failed = []
for along in 0.3, 0.4:
    job = {
        "kind": "gradient",
        "accept": ["all"],
        "grid": {"shape": [56, 16, 1], "spacing": 0.2},
        "time": {"duration": 100},
        "tissue": {
            "sigma_l": along,
            "sigma_t": 0.02,
            "fibres": [1, 0, 0] if CONTROL else [0, 1, 0],
        },
        "beat": [{"stimulus": [stimulus], "cotangent": np.ones((56, 16, 1))}],
    }
    done = command("verify", job, "--nodes", 1, "--threads", 1)
    print(done.stdout)
    assert done.returncode in (0, 3), done.stderr
    failed += [
        " ".join(line.split()) for line in done.stdout.splitlines() if "FAIL" in line.upper()
    ]
    assert bool(done.returncode) <= bool(failed), done.stdout
finish(
    "exact-1", not failed, f"verify says: {failed[0]}" if failed else "verify passes both sheets"
)
