"""A job's loss as a function of one vector, for optimisers."""

import logging
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from ._cluster import Cluster
from ._continued import FIBRE, FittedBeats
from ._errors import BadInputError
from ._function import CONDUCTIVITIES, Function, same_axes
from ._job import JobLike, as_job
from ._result import Array

_BEYOND_THE_MISFIT = ("smoothness", "fibre_smoothness", "regulariser", "noise")
_ONLY_THE_MISFIT = (
    "this function is the fit's misfit, not its objective: it leaves out the default regulariser, "
    'so its minimum is another field. Give the job fit={"smoothness": 0} to say that you know'
)


class Objective(Function):
    """The job's loss and its gradient, as `scipy.optimize.minimize(..., jac=True)` wants them.

    `x` holds the parameters one after the other: a whole field of each, or one number for each.
    For a fit, the loss is its misfit, without the times that it holds out or sets aside.
    """

    def __init__(self, job: JobLike, parameters: Sequence[str], cluster: Cluster | None) -> None:
        job = as_job(job)
        super().__init__(job, parameters, cluster)
        self._loss = {} if self._fit is None else _misfit_keys(self._fit)
        if self._fit is not None:
            fitted = self._fitted_beats or FittedBeats(job, self._continuation)
            fitted.require_known()
            self._job = fitted.asked_for_in(self._job)
        elif self._fitted_beats:
            self._job = self._fitted_beats.put_into(self._job)
        if self._fit is not None and self._fit.get("smoothness") is None:
            logging.getLogger("adhex").warning(_ONLY_THE_MISFIT)

    def __call__(self, x: ArrayLike) -> tuple[float, Array]:
        """The loss at `x`, and its gradient in the shape of `x`."""
        values = self._vector(x)
        fields = self._rows(values)
        job = self._gradient_job(fields, **self._loss)
        result = self._run(job, self._gradient_names(job))
        gradient = self._by_given_fibres(fields, self._gradient(result))
        if fields.size != gradient.size:
            gradient = gradient.sum(axis=(1, 2, 3))
        elif self._has_components_last(values.shape):
            gradient = np.moveaxis(gradient, 0, -1)
        return result.loss, gradient.reshape(values.shape)

    def pack(self, **fields: ArrayLike) -> Array:
        """The `x` with these whole fields. A number stands for a uniform field."""
        whole = {name: self.field(name, value) for name, value in fields.items()}
        parts = (
            dict(zip(FIBRE, np.moveaxis(whole.pop("fibres"), -1, 0), strict=True))
            if "fibres" in whole
            else {}
        )
        if sorted([*whole, *parts]) != sorted(self.parameters):
            raise BadInputError(f"x holds {self.parameters}, not {tuple(fields)}")
        return np.array([(whole | parts)[name] for name in self.parameters]).ravel()

    def unpack(self, x: ArrayLike) -> dict[str, Array]:
        """Each parameter's field in `x`."""
        rows = self._rows(self._vector(x))
        whole = np.broadcast_to(rows, (len(self.parameters), *self.grid_shape))
        return dict(zip(self.parameters, whole.copy(), strict=True))

    def _vector(self, x: ArrayLike) -> Array:
        if type(x) is np.ndarray and x.dtype == np.float64:
            return x  # It is used only during the call, and so needs no copy.
        return self._plain(self.parameters[0] if len(self.parameters) == 1 else "x", x)

    def _layouts(self) -> list[tuple[int, ...]]:
        count, cells = len(self.parameters), int(np.prod(self.grid_shape))
        return [(count * cells,), (count, cells), (count, *self.grid_shape)]

    def _has_components_last(self, shape: tuple[int, ...]) -> bool:
        """Whether it is that of fibres in a job or a result."""
        last = (*self.grid_shape, len(FIBRE))
        if self.parameters != FIBRE or not same_axes(shape, last) or np.prod(last) == len(FIBRE):
            return False
        if shape != last and any(same_axes(shape, other) for other in self._layouts()):
            return False
        if shape == (len(FIBRE), *self.grid_shape):
            raise BadInputError(f"x of shape {shape} could have the components first or last")
        return True

    def _rows(self, values: Array) -> Array:
        count = len(self.parameters)
        if self._has_components_last(values.shape):
            return np.moveaxis(values.reshape(*self.grid_shape, count), -1, 0)
        if any(same_axes(values.shape, layout) for layout in self._layouts()):
            return values.reshape(count, *self.grid_shape)
        if same_axes(values.shape, [count]):
            return values.reshape(count, 1, 1, 1)
        raise BadInputError(
            f"x has {values.size} values in the shape {values.shape}, but {self.parameters} need "
            f"one each, or one after the other a field of shape {self.grid_shape} each"
        )


def _misfit_keys(fit: dict[str, Any]) -> dict[str, Any]:
    """What makes a settled job stand for this fit's misfit."""
    asked = [key for key in _BEYOND_THE_MISFIT if fit.get(key)]
    if asked and not (asked == ["regulariser"] and fit.get("smoothness") == 0):
        raise BadInputError(
            f"fit.{asked[0]} is given, but a function has no regulariser; use "
            f'job.replace(fit={{"{asked[0]}": None}}), and add a term of your own'
        )
    return {"kind": "fit", "fit": fit}


def value_and_grad(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Objective:
    """The job's loss as a function of `parameters`. Without a cluster it starts a temporary one."""
    objective = Objective(job, parameters, cluster)
    return objective.owned_by(objective)
