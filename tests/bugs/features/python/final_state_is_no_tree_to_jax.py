"""`final_state()` gives a dict of arrays, which a user hands to JAX.

That must work after a run in m/s too. The control's run is in S/m.
"""

import adhex
import jax
from cases.bindings.kit import CONTROL, folder, verdict
from cases.margins.kit import PACED, SHEET

job = SHEET.replace(beat=[PACED | {"final_state": True}])
if not CONTROL:
    job = job.replace(tissue=None).replace(tissue={"velocity_l": 0.6, "velocity_t": 0.4})
with folder():
    state = adhex.run(job).final_state()
    try:
        verdict(jax.device_put(state).keys() == state.keys(), "JAX takes the state")
    except TypeError as error:
        verdict(False, str(error).splitlines()[-1][-100:])
