"""A job with signals is given the memory that `check` names for full speed, so it must run. In the
control, the signals are sampled at every step."""

import json

from cases.grain.kit import Refused, command, end, is_control, run

site = {"center": [1, 1, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
time = {"dt": 0.02, "duration": 4, "round_steps": 16}
job = {
    "kind": "forward",
    "grid": {"shape": [200, 200, 1], "spacing": 0.25, "blocks": [1, 1, 1]},
    "time": time | {"trace_interval": 0.02 if is_control() else 1},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
    "signals": {"positions": [[3, 3, 5]]},
    "beat": [{"stimulus": [site]}],
}
ample = json.loads(command("check", job, "--json").stdout)["ample_memory"]
try:
    run(job | {"resources": {"memory_per_node": ample}})
except Refused as refusal:
    end(True, f"`check` names {ample} bytes for full speed, but {' '.join(str(refusal).split())}")
end(False, f"it ran in {ample} bytes")
