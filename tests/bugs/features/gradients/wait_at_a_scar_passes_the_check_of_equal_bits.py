"""A front with default cells waits about 19 ms at a scar of two cells, and then goes on.

The job is sound, so `verify` must find its times equal to the dense run's, or not ask for that.
In the control the scar is milder, and the front waits for 8 ms."""

import numpy as np
from cases.exact.kit import CONTROL, finish
from cases.grain.kit import command

x = np.arange(114).reshape(-1, 1, 1)
stimulus = {"lo": [0, 0, 0], "hi": [1.5, 0, 0], "duration": 2, "amplitude": 0.6}
failed = []
for scar in [0.008] if CONTROL else [0.0049, 0.0051]:
    sigma = np.where((x >= 38) & (x < 40), scar, 0.3)
    job = {
        "kind": "gradient",
        "accept": ["all"],
        "differentiate": ["sigma_l"],
        "grid": {"shape": x.shape, "spacing": 0.1},
        "time": {"dt": 0.01, "steps": 5200},
        "tissue": {"sigma_l": sigma, "sigma_t": sigma},
        "beat": [{"stimulus": [stimulus], "observed": x / 3}],
    }
    done = command("verify", job, "--nodes", 1, "--threads", 1)
    print(done.stdout)
    assert done.returncode in (0, 3), done.stderr
    lines = [" ".join(line.split()) for line in done.stdout.splitlines() if "dense run" in line]
    assert lines, done.stdout
    failed += [line for line in lines if "FAILS" in line]
finish(
    "exact-7",
    not failed,
    f"verify says: {failed[0]}" if failed else "verify finds the dense run's times",
)
