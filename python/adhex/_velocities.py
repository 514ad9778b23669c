"""A function holds the conductivities that its job's velocities stand for, as its gradient does."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from . import _core
from ._arrays import Described
from ._job import Job, prepare

CONDUCTIVITY_OF = {"velocity_l": "sigma_l", "velocity_t": "sigma_t"}


def with_conductivities(job: Job, settling: Job, parameters: Sequence[str]) -> Job:
    """The settled `job`, with what `settling` makes of its velocities in their place."""
    tables = {
        name: table
        for table in ("model", "tissue")
        for name in job.keys.get(table) or {}
        if name in CONDUCTIVITY_OF
    }
    if tables.keys() & set(parameters):
        return job
    held = [name for name in tables if CONDUCTIVITY_OF[name] not in parameters]
    accepted = job.keys.get("accept") or []
    accept = [accepted] if isinstance(accepted, str) else list(accepted)
    # No evaluation could tell that one sigma_t gives two speeds, or that tired cells give another.
    accept += [
        name
        for name in _core.doubt_names()
        if name not in {"all", "rested-velocity", *accept}
        and (name != "coarse-grid" or "velocity_t" not in held)
    ]
    at_its_step = settling.replace(time=job.keys["time"] | {"duration": None}, accept=accept)
    tuned = prepare(at_its_step)[0] if held else None
    for name, table in tables.items():
        keys: dict[str, Any] = {name: None}
        if tuned is not None and name in held:
            value = tuned.parameter(CONDUCTIVITY_OF[name])
            if isinstance(value, np.ndarray):
                value = Described(value, in_grid_order=True)
            keys[CONDUCTIVITY_OF[name]] = value
        job = job.replace(**{table: keys})
    job.tuned_along = "velocity_l" in held
    return job
