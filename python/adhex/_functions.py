"""A job as a function of its parameter fields, for optimisers and for automatic differentiation."""

from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from itertools import accumulate, compress, pairwise
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from . import _core
from ._cluster import Cluster
from ._errors import BadInputError
from ._job import Job, JobLike, as_job
from ._result import Array, Result

CONDUCTIVITIES = ("sigma_l", "sigma_t")
_FIBRE = ("fibre_x", "fibre_y", "fibre_z")
_LOSS_KEYS = (
    *("observed", "electrodes", "weights", "offset", "cotangent"),
    *("observed_traces", "trace_cotangent", "trace_weight"),
)


class _Function:
    """Evaluates a job in a queue of its own, and leaves no result on the cluster."""

    def __init__(self, job: JobLike, parameters: Sequence[str], cluster: Cluster | None) -> None:
        self.parameters = _with_components(parameters)
        given = as_job(job)
        forward = given.replace(kind="forward", fit=None, differentiate=None)
        self._size = (given if given.keys.get("kind") == "fit" else forward).check()
        # A dt that followed the fields would make the function jump. A fit's suits its bounds.
        time = {"dt": self._size["dt"], "steps": self._size["steps"], "duration": None}
        self._job = forward.replace(time=time)
        self.grid_shape: tuple[int, ...] = tuple(self._size["shape"])
        self._cluster = Cluster() if cluster is None else cluster
        self._queue = _core.private_queue()

    def _evaluate(self, fields: Sequence[ArrayLike], **changes: Any) -> Result:
        job = self._job.replace(**changes)
        for name, field in self._by_key(fields).items():
            job = _with_parameter(job, name, field)
        return self._cluster.run(job, queue=self._queue)

    def _differentiate(self, fields: Sequence[ArrayLike], **changes: Any) -> tuple[float, Array]:
        result = self._evaluate(fields, kind="gradient", differentiate=self.parameters, **changes)
        gradients = {name: result.gradient(name) for name in self.parameters}
        if (fibres := self._by_key(fields).get("fibres")) is not None:
            # The gradient is by the unit fibre. A length of 0 or NaN is outside the tissue.
            length = np.linalg.norm(fibres, axis=-1)
            for name in _FIBRE:
                gradients[name] /= np.where(length > 0, length, 1)
        return result.loss, np.stack(list(gradients.values()))

    def _by_key(self, fields: Sequence[ArrayLike]) -> dict[str, Array]:
        """Whole fields, under the job's keys."""
        whole = (np.broadcast_to(field, self.grid_shape) for field in fields)
        by_key = dict(zip(self.parameters, whole, strict=True))
        if _FIBRE[0] in by_key:
            by_key["fibres"] = np.stack([by_key.pop(name) for name in _FIBRE], axis=-1)
        return by_key


class Objective(_Function):
    """The job's loss and its gradient, as `scipy.optimize.minimize(..., jac=True)` wants them.

    `x` holds the parameters one after the other: a whole field of each, or one number for each.
    """

    def __call__(self, x: ArrayLike) -> tuple[float, Array]:
        """The loss at `x`, and its gradient in the shape of `x`."""
        fields = self._rows(x)
        loss, gradient = self._differentiate(list(fields))
        if fields.size != gradient.size:
            gradient = gradient.sum(axis=(1, 2, 3))
        return loss, gradient.reshape(np.shape(x))

    def pack(self, **fields: ArrayLike) -> Array:
        """The `x` with these whole fields. A number stands for a uniform field."""
        whole = [np.broadcast_to(fields[name], self.grid_shape) for name in self.parameters]
        return np.array(whole, dtype=np.float64).ravel()

    def unpack(self, x: ArrayLike) -> dict[str, Array]:
        """Each parameter's field in `x`."""
        whole = np.broadcast_to(self._rows(x), (len(self.parameters), *self.grid_shape))
        return dict(zip(self.parameters, whole.copy(), strict=True))

    def _rows(self, x: ArrayLike) -> Array:
        values = np.asarray(x, dtype=np.float64)
        count = len(self.parameters)
        for shape in (self.grid_shape, (1, 1, 1)):
            if values.size == count * np.prod(shape):
                return values.reshape(count, *shape)
        raise BadInputError(
            f"x has {values.size} values, but {self.parameters} need one each, "
            f"or a field of shape {self.grid_shape} each"
        )


class Simulation(_Function, ABC):
    """An array that the job's beats yield, and its vector-Jacobian product."""

    @property
    @abstractmethod
    def shape(self) -> tuple[int, ...]:
        """Of forward()'s array."""

    @abstractmethod
    def forward(self, fields: Sequence[ArrayLike]) -> Array:
        """The array, for one field of each parameter."""

    @abstractmethod
    def backward(self, fields: Sequence[ArrayLike], cotangent: ArrayLike) -> Array:
        """For each parameter, the gradient of the sum of `cotangent` times forward(fields)."""

    def _beats_without(self, *keys: str) -> list[dict[str, Any]]:
        beats: Sequence[Mapping[str, Any]] = self._job.keys["beat"]
        return [{k: v for k, v in beat.items() if k not in keys} for beat in beats]


class ActivationMaps(Simulation):
    """The activation times of all beats, of shape (beats, nx, ny, nz)."""

    def __init__(self, job: JobLike, parameters: Sequence[str], cluster: Cluster | None) -> None:
        super().__init__(job, parameters, cluster)
        if not self._size["activation_times"]:
            raise BadInputError(f"{self._size['model']} yields no activation times; use traces()")

    @property
    def shape(self) -> tuple[int, ...]:
        return (self._size["beats"], *self.grid_shape)

    def forward(self, fields: Sequence[ArrayLike]) -> Array:
        """A cell without a time gets the run's duration, as in the engine's own loss.

        A NaN there would spread through the user's loss to every derivative.
        """
        result = self._evaluate(fields, beat=self._bare_beats())
        maps = np.stack([result.activation(beat) for beat in range(self.shape[0])])
        return np.nan_to_num(maps, nan=self._size["dt"] * self._size["steps"], copy=False)

    def backward(self, fields: Sequence[ArrayLike], cotangent: ArrayLike) -> Array:
        beats = zip(self._bare_beats(), np.asarray(cotangent), strict=True)
        return self._differentiate(fields, beat=[b | {"cotangent": c} for b, c in beats])[1]

    def _bare_beats(self) -> list[dict[str, Any]]:
        return self._beats_without(*_LOSS_KEYS, "receivers")


class Traces(Simulation):
    """The traces of all receivers, of shape (receivers, steps). `rows` has each beat's slice."""

    def __init__(self, job: JobLike, parameters: Sequence[str], cluster: Cluster | None) -> None:
        super().__init__(job, parameters, cluster)
        counts = self._size["receivers"]
        if not any(counts):
            raise BadInputError("the job has no traces, since no beat has receivers")
        self.rows = [slice(*ends) for ends in pairwise(accumulate(counts, initial=0))]
        self._traced_beats = list(compress(self._beats_without(*_LOSS_KEYS), counts))
        self._traced_rows = list(compress(self.rows, counts))

    @property
    def shape(self) -> tuple[int, ...]:
        return (self.rows[-1].stop, self._size["steps"])

    def forward(self, fields: Sequence[ArrayLike]) -> Array:
        result = self._evaluate(fields, beat=self._traced_beats)
        return np.concatenate([result.traces(beat) for beat in range(len(self._traced_beats))])

    def backward(self, fields: Sequence[ArrayLike], cotangent: ArrayLike) -> Array:
        key = "trace_cotangent" if self._size["activation_times"] else "cotangent"
        traced = zip(self._traced_beats, self._traced_rows, strict=True)
        beats = [beat | {key: np.asarray(cotangent)[rows]} for beat, rows in traced]
        return self._differentiate(fields, beat=beats)[1]


def value_and_grad(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Objective:
    """The job's loss as a function of `parameters`. Without a cluster it starts a temporary one."""
    return Objective(job, parameters, cluster)


def _with_components(parameters: Sequence[str]) -> tuple[str, ...]:
    """The names, with the three components in place of "fibres"."""
    given = (parameters,) if isinstance(parameters, str) else parameters
    names = tuple(part for name in given for part in (_FIBRE if name == "fibres" else (name,)))
    if 0 < len(set(_FIBRE) & set(names)) < len(_FIBRE):
        raise BadInputError(f'{names} has only part of the fibre; name "fibres" instead')
    return names


def _with_parameter(job: Job, name: str, field: ArrayLike) -> Job:
    table = "model" if name in job.keys.get("model", {}) else "tissue"
    return job.replace(**{table: {name: field}})
