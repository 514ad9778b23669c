"""What a job's beats yield as a function of its parameter fields, for automatic differentiation."""

import logging
from abc import ABC, abstractmethod
from collections.abc import Sequence
from itertools import accumulate, compress, pairwise
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from . import _core
from ._cluster import Cluster
from ._errors import BadInputError
from ._function import Function, on_grid
from ._job import JobLike
from ._result import Array

_LOSS_KEYS = (
    *("observed", "electrodes", "weights", "offset", "cotangent"),
    *("observed_traces", "trace_cotangent", "trace_weight", "gain"),
)
_CURE_FOR_UNREACHED = (
    "Lengthen the run, or give activation_maps unreached=nan and leave those cells out of the loss"
)


class Simulation(Function, ABC):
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
        given = self._job.keys["beat"]
        beats = given if isinstance(given, list) else [given]
        return [{k: v for k, v in beat.items() if k not in keys} for beat in beats]


class ActivationMaps(Simulation):
    """The activation times of all beats, of shape (beats, nx, ny, nz)."""

    def __init__(
        self,
        job: JobLike,
        parameters: Sequence[str],
        cluster: Cluster | None,
        unreached: float | None,
    ) -> None:
        super().__init__(job, parameters, cluster)
        self._unreached = unreached
        self._warned = False
        if not self._size["activation_times"]:
            raise BadInputError(f"{self._size['model']} yields no activation times; use traces()")

    @property
    def shape(self) -> tuple[int, ...]:
        return (self._size["beats"], *self.grid_shape)

    def forward(self, fields: Sequence[ArrayLike]) -> Array:
        """Tissue without a time is a doubt, unless the caller has said what it gets."""
        maps, count = self._simulate(fields)
        duration = self._size["dt"] * self._size["steps"]
        if count and self._unreached is None:
            self._doubt_unreached(count, duration)
        fill = duration if self._unreached is None else self._unreached
        return np.where(np.isnan(maps), fill, maps)

    def backward(self, fields: Sequence[ArrayLike], cotangent: ArrayLike) -> Array:
        seeds = np.asarray(cotangent)
        if self._unreached is not None and not np.isfinite(seeds).all():
            # A loss that skips such cells still sends NaN back to them. They have no derivative.
            seeds = np.where(np.isnan(self._simulate(fields)[0]), 0, seeds)
        seeded = zip(self._bare_beats(), seeds, strict=True)
        beats = [beat | {"cotangent": on_grid(seed)} for beat, seed in seeded]
        return self._differentiate(fields, beat=beats)[1]

    def _doubt_unreached(self, count: int, duration: float) -> None:
        finding = (
            f"no front reached {count} cells of the tissue, which would get the run's duration of "
            f"{duration:g} ms as their time, and no derivative"
        )
        note = _core.raise_doubt(self._accepted, "unreached-tissue", finding, _CURE_FOR_UNREACHED)
        if not self._warned:
            self._warned = True
            logging.getLogger("adhex").warning("%s", note)

    def _simulate(self, fields: Sequence[ArrayLike]) -> tuple[Array, int]:
        """The maps with NaN for no time, and the number of such cells in the tissue."""
        result = self._evaluate(fields, beat=self._bare_beats())
        maps = np.stack([result.activation(beat) for beat in range(self.shape[0])])
        return maps, result.info["unactivated"]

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
