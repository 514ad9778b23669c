"""A small gradient has a quarter of the memory between its least and its ample amount. No fault
strikes, so it must not go back to a save. The control has ample memory."""

import json

import numpy as np
from cases.grain.kit import command, end, is_control, run

SHAPE = [32, 16, 1]
site = {"center": [1, 1, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
job = {
    "kind": "gradient",
    "accept": ["all"],
    "differentiate": ["sigma_l"],
    "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [1, 1, 1]},
    "time": {"dt": 0.02, "steps": 600, "round_steps": 4},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
    "beat": [{"stimulus": [site], "observed": np.full(SHAPE, 3.0)}],
}
needs = json.loads(command("check", job, "--json").stdout)
least, ample = needs["least_memory"], needs["ample_memory"]
memory = ample if is_control() else least + (ample - least) // 4
result = run(job | {"resources": {"memory_per_node": memory}})
causes = [recovery["cause"] for recovery in result["info"]["recoveries"]]
end(bool(causes), f"in {memory} bytes, its recoveries were {causes}")
