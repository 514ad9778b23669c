"""A model's own names may look like the job's keys, or like a result's arrays."""

import adhex
import numpy as np
from adhex import _core


def test_a_numbered_state_has_its_own_gradient():
    names = [f"grad_initial_{state}_{beat}" for state in ("w", "w_1") for beat in (0, 1)]
    info = {"beats": [{}, {}], "outputs": names}
    result = adhex.Result(info, dict(zip(names, np.array([1.0, 2, 10, 20]), strict=True)))
    assert (result.gradient("initial_w"), result.gradient("initial_w_1")) == (3, 30)


def test_a_parameters_unit_is_not_that_of_a_stimulus_key_of_its_name(monkeypatch):
    monkeypatch.setattr(_core, "parameter_units", lambda model: {"radius": "cm"})
    job = adhex.Job({"kind": "forward"})
    assert [job.unit_of(key) for key in ("model.radius", "fit.bounds.radius", "radius")] == [
        "cm"
    ] * 3
    assert job.unit_of("beat[0].stimulus[0].radius") == "mm"
