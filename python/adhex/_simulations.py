"""What a job's beats yield as a function of its parameter fields, for automatic differentiation."""

import logging
import os
import threading
import weakref
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial, reduce
from itertools import accumulate, compress, count, islice, pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _core
from ._cluster import Cluster
from ._errors import BadInputError, Error
from ._function import Function, on_grid
from ._job import JobLike, as_list
from ._pause import Backoff, PausedJob
from ._result import Array, Result
from ._side_by_side import MOST_AT_ONCE, side_by_side

Beat = dict[str, Any]
Tickets = NDArray[np.int32]
NOTHING_KEPT = -1  # The ticket of a pass by forward(). That of a pass that never ran is 0.
_FIELD_AXES = 4
_LOSS_KEYS = (
    *("observed", "electrodes", "weights", "offset", "cotangent"),
    *("observed_traces", "trace_cotangent", "trace_weight", "gain"),
    *("observed_signals", "signal_cotangent", "signal_weight", "signal_gain", "signal_smoothing"),
    *("signal_offset", "signal_filter", "site_region"),
    *("repolarisation", "observed_repolarisation", "observed_apd", "repolarisation_weight"),
    *("repolarisation_cotangent", "final_state", "final_cotangent"),
)
_CURE_FOR_UNREACHED = (
    "Lengthen the run, or give {} unreached=nan and leave those cells out of the loss"
)


@dataclass
class _Pass:
    """What one forward pass has left for its backward pass."""

    jobs: dict[int, PausedJob] = field(default_factory=dict)  # By beat.
    no_value: NDArray[np.bool_] | None = None

    def discard(self) -> None:
        for job in self.jobs.values():
            job.discard()


class _Passes:
    """The latest forward passes, by tickets, which are arrays as JAX and PyTorch need."""

    def __init__(self, most: int) -> None:
        self._most = most
        self._kept: dict[int, _Pass] = {}
        self._tickets = count(1)
        self._lock = threading.Lock()
        weakref.finalize(self, _Passes._discard, self._kept)
        _ALL_PASSES.add(self)

    def __reduce__(self) -> tuple[Any, ...]:
        return _Passes, (self._most,)

    def add(self, latest: Sequence[_Pass]) -> list[int]:
        with self._lock:
            added = {next(self._tickets) % 2**31: one for one in latest}
            excess = max(len(self._kept) + len(added) - self._most, 0)
            oldest = {ticket: self._kept.pop(ticket) for ticket in list(self._kept)[:excess]}
            self._kept.update(added)
        self._discard(oldest)
        return list(added)

    def take(self, ticket: int) -> _Pass:
        with self._lock:
            return self._kept.pop(ticket, _Pass())

    @staticmethod
    def _discard(passes: dict[int, _Pass]) -> None:
        for one in passes.values():
            one.discard()

    @staticmethod
    def forget_all() -> None:
        """In a forked child: the paused jobs are its parent's to resume or to end."""
        for passes in _ALL_PASSES:
            passes._lock = threading.Lock()
            passes._kept.clear()


_ALL_PASSES: "weakref.WeakSet[_Passes]" = weakref.WeakSet()
os.register_at_fork(after_in_child=_Passes.forget_all)


class Simulation(Function, ABC):
    """An array that the job's beats yield, and its vector-Jacobian product.

    `fields` has the shape (..., parameters, nx, ny, nz). Its leading axes run side by side.
    """

    # Whether a cotangent would have an effect where the array has no value.
    _seeds_gaps = False
    _may_sleep = False  # Any array but activation times makes a job dense.

    def __init__(self, job: JobLike, parameters: Sequence[str], cluster: Cluster | None) -> None:
        super().__init__(job, parameters, cluster)
        if self._fitted_beats:
            self._job = self._fitted_beats.put_into(self._job)
        if "signals" in self._job.keys and not isinstance(self, Signals):
            self._job = self._job.replace(signals=None)
        self._beats = self._simulated_beats()
        self._passes = _Passes(max(MOST_AT_ONCE // len(self._beats), 1))
        self._backoff = Backoff()

    @property
    @abstractmethod
    def shape(self) -> tuple[int, ...]:
        """Of the array, for one field of each parameter."""

    @abstractmethod
    def _simulated_beats(self) -> list[Beat]: ...

    @abstractmethod
    def _read(self, results: Sequence[Result]) -> Array:
        """The array from these results' beats, with NaN where it has no value."""

    @abstractmethod
    def _seeded(self, beat: int, cotangent: Array) -> Beat:
        """That beat, with its part of the array's cotangent."""

    def _filled(self, values: Array) -> Array:
        return values

    def by_beat(self, values: Any) -> Any:
        """An array as the user gets it."""
        return values

    def forward(self, fields: Array) -> Array:
        """The arrays, if no backward pass will follow."""
        arrays = side_by_side([partial(self._simulate, one) for one in _members(fields)])
        return _with_leading_axes(fields, [self._filled(array) for array in arrays])

    def begin(self, fields: Array) -> tuple[Array, Tickets]:
        """The arrays, and for each the ticket with which its backward pass goes on from here."""
        members = _members(fields)
        passes = [_Pass() for _ in members]
        try:
            arrays = self._begin(members, passes)
            for one, array in zip(passes, arrays, strict=True):
                one.no_value = np.isnan(array)
            tickets = self._passes.add(passes)  # From now on, other threads may discard them.
        except BaseException:
            for one in passes:
                one.discard()
            raise
        values = _with_leading_axes(fields, [self._filled(array) for array in arrays])
        return values, np.array(tickets, np.int32).reshape(fields.shape[:-_FIELD_AXES])

    def backward(self, fields: Array, tickets: Tickets, cotangents: Array) -> Array:
        """For each parameter, the gradient of the sum of `cotangents` times the arrays."""
        members = _members(fields)
        passes = [self._passes.take(int(ticket)) for ticket in tickets.ravel()]
        try:
            seeds = cotangents.reshape(-1, *self.shape)
            # Under vmap, JAX also runs a branch that was not taken, on zeros, and drops its result.
            groups = [
                self._backward_calls(own, one, seed) if ticket or own.any() else []
                for own, one, seed, ticket in zip(members, passes, seeds, tickets.flat, strict=True)
            ]
            results = iter(side_by_side([call for group in groups for call in group]))
        finally:
            for one in passes:
                one.discard()
        if jobs := [job for one in passes for job in one.jobs.values()]:
            self._backoff.note(resumed=all(job.resumed for job in jobs))
        sums = [self._sum_of_beats(list(islice(results, len(group))), group) for group in groups]
        return _with_leading_axes(fields, list(map(self._by_given_fibres, members, sums)))

    def _sum_of_beats(self, results: list[Result], calls: list[Callable[..., Result]]) -> Array:
        """In the beats' order, as one job adds them.

        Each job has kept its own gradient near its dense run, which is too little if they cancel.
        """
        if not results:
            return np.zeros((len(self.parameters), *self.grid_shape))
        parts = list(map(self._gradient, results))
        total: Array = reduce(np.add, parts)
        may_sleep = self._may_sleep and not self._job.keys.get("time", {}).get("dense")
        if may_sleep and len(parts) > 1 and _cancel(parts, total):
            dense = side_by_side([partial(call, dense=True) for call in calls])
            total = reduce(np.add, map(self._gradient, dense))
        return total

    def _simulate(self, fields: Array) -> Array:
        return self._read([self._evaluate(fields, beat=self._beats)])

    def _begin(self, members: Array, passes: list[_Pass]) -> list[Array]:
        """Each beat is a job, so that all of them can pause at once. So it is without a pause:
        in a job of several, a beat can keep another's tiles awake, which changes its last bits."""
        beats = len(self._beats)
        jobs = len(members) * beats
        pauses = jobs == 1 or (jobs <= MOST_AT_ONCE and self._backoff.is_due())
        calls = [
            partial(self._for_beat, beat, self._begin_beat, fields, one if pauses else None)
            for fields, one in zip(members, passes, strict=True)
            for beat in range(beats)
        ]
        results = side_by_side(calls)
        return [self._read(results[at : at + beats]) for at in range(0, len(results), beats)]

    def _for_beat(
        self, beat: int, work: Callable[..., Result], *arguments: Any, **options: Any
    ) -> Result:
        try:
            return work(beat, *arguments, **options)
        except Error as error:
            if len(self._beats) > 1:
                error.add_note(f"adhex ran the job's beat[{beat}] by itself, as its only one")
            raise

    def _begin_beat(self, beat: int, fields: Array, one: _Pass | None) -> Result:
        """It pauses if it has a pass to keep the job in."""
        if one is not None:
            seeded = self._seeded(beat, np.broadcast_to(0.0, self.shape))
            with self._running() as cluster:
                job = one.jobs[beat] = PausedJob(cluster, self._gradient_job(fields, beat=[seeded]))
                result = job.forward()
            if result is not None:
                self._evaluated = True
                return result
            job.discard()
        return self._evaluate(fields, beat=[self._beats[beat]])

    def _end_beat(
        self, beat: int, fields: Array, job: PausedJob | None, cotangent: Array, dense: bool = False
    ) -> Result:
        seeded = self._gradient_job(
            fields,
            beat=[self._seeded(beat, cotangent)],
            **({"time": {"dense": True}} if dense else {}),
        )
        if job is None or dense:
            return self._run(seeded, self._gradient_names(seeded))
        with self._running() as cluster:
            return job.resume(cluster, seeded, self._gradient_names(seeded))

    def _backward_calls(
        self, fields: Array, one: _Pass, cotangent: Array
    ) -> list[Callable[..., Result]]:
        if self._seeds_gaps or not np.isfinite(cotangent).all():
            # A loss that skips cells with no time still sends NaN back to them.
            no_value = np.isnan(self._simulate(fields)) if one.no_value is None else one.no_value
            cotangent = np.where(no_value, 0, cotangent)
        # Always a job for each beat, since each job decides on its own dense rerun.
        return [
            partial(self._for_beat, beat, self._end_beat, fields, one.jobs.get(beat), cotangent)
            for beat in range(len(self._beats))
        ]

    def _beats_without(self, *keys: str) -> list[Beat]:
        beats = as_list(self._job.keys["beat"])
        return [{k: v for k, v in beat.items() if k not in keys} for beat in beats]


def _cancel(parts: list[Array], total: Array) -> bool:
    """Whether a parameter's total is under half of what unrelated parts would leave."""

    def sizes(gradient: Array) -> Array:
        rows = gradient.reshape(len(gradient), -1)
        return np.array([np.linalg.norm(rows, norm, axis=1) for norm in (2, np.inf)])

    each = np.array(list(map(sizes, parts)))
    unrelated = np.array([np.linalg.norm(each[:, 0], axis=0), each[:, 1].max(axis=0)])
    return bool(np.any(2 * sizes(total) < unrelated))


def _members(fields: Array) -> Array:
    return fields.reshape(-1, *fields.shape[-_FIELD_AXES:])


def _with_leading_axes(fields: Array, arrays: list[Array]) -> Array:
    stacked = arrays[0] if len(arrays) == 1 else np.stack(arrays)
    return stacked.reshape(*fields.shape[:-_FIELD_AXES], *arrays[0].shape)


class ActivationMaps(Simulation):
    """The activation times of all beats, of shape (beats, nx, ny, nz)."""

    _NAME = "activation_maps"
    _MISSING = "unactivated"  # Counts the cells that have no time, in a result's beats.
    _FINDING = "no front reached {} cells of the tissue"
    _may_sleep = True

    def __init__(
        self,
        job: JobLike,
        parameters: Sequence[str],
        cluster: Cluster | None,
        unreached: float | None,
    ) -> None:
        super().__init__(job, parameters, cluster)
        self._unreached = unreached
        self._duration: float = self._size["dt"] * self._size["steps"]
        self._warned = False
        if not self._size["activation_times"]:
            raise BadInputError(f"{self._size['model']} yields no activation times; use traces()")

    @property
    def shape(self) -> tuple[int, ...]:
        return (self._size["beats"], *self.grid_shape)

    def _simulated_beats(self) -> list[Beat]:
        return self._beats_without(*_LOSS_KEYS, "receivers")

    def _read(self, results: Sequence[Result]) -> Array:
        """Tissue without a time is a doubt, unless the caller has said what it gets."""
        missing = sum(beat[self._MISSING] for result in results for beat in result.info["beats"])
        if missing and self._unreached is None:
            self._doubt_unreached(missing)
        return np.stack([self._map(r, i) for r in results for i in range(len(r.info["beats"]))])

    def _map(self, result: Result, beat: int) -> Array:
        return result.activation(beat)

    def _seeded(self, beat: int, cotangent: Array) -> Beat:
        return self._beats[beat] | {"cotangent": on_grid(cotangent[beat])}

    def _filled(self, values: Array) -> Array:
        fill = self._duration if self._unreached is None else self._unreached
        return np.where(np.isnan(values), fill, values)

    def _doubt_unreached(self, cells: int) -> None:
        finding = (
            f"{self._FINDING.format(cells)}, which would get the run's duration of "
            f"{self._duration:g} ms as their time, and no derivative"
        )
        cure = _CURE_FOR_UNREACHED.format(self._NAME)
        note = _core.raise_doubt(self._accepted, "unreached-tissue", finding, cure)
        if not self._warned:
            self._warned = True
            logging.getLogger("adhex").warning("%s", note)


class RepolarisationMaps(ActivationMaps):
    """The repolarisation times of all beats, of shape (beats, nx, ny, nz)."""

    _NAME = "repolarisation_maps"
    _MISSING = "unrepolarised"
    _FINDING = "{} cells of the tissue did not repolarise"
    _may_sleep = False

    def _simulated_beats(self) -> list[Beat]:
        return [beat | {"repolarisation": True} for beat in super()._simulated_beats()]

    def _map(self, result: Result, beat: int) -> Array:
        return result.repolarisation(beat)

    def _seeded(self, beat: int, cotangent: Array) -> Beat:
        return self._beats[beat] | {"repolarisation_cotangent": on_grid(cotangent[beat])}


class ApdMaps(RepolarisationMaps):
    """The times from activation to repolarisation, of shape (beats, nx, ny, nz)."""

    _NAME = "apd_maps"
    _seeds_gaps = True  # A cell that has not repolarised may have an activation time.

    def _map(self, result: Result, beat: int) -> Array:
        return result.apd(beat)

    def _seeded(self, beat: int, cotangent: Array) -> Beat:
        return super()._seeded(beat, cotangent) | {"cotangent": on_grid(-cotangent[beat])}


class FinalStates(Simulation):
    """The last step's states, of shape (beats, states, nx, ny, nz); 0 outside the tissue."""

    @property
    def shape(self) -> tuple[int, ...]:
        return (self._size["beats"], len(self._size["states"]), *self.grid_shape)

    def by_beat(self, values: Any) -> Any:
        return {state: values[:, i] for i, state in enumerate(self._size["states"])}

    def _simulated_beats(self) -> list[Beat]:
        if not self._size["activation_times"]:
            raise BadInputError(
                f"{self._size['model']} is no cardiac model, so has no final states"
            )
        beats = self._beats_without(*_LOSS_KEYS, "receivers")
        return [beat | {"final_state": True} for beat in beats]

    def _read(self, results: Sequence[Result]) -> Array:
        beats = [r.final_state(i) for r in results for i in range(len(r.info["beats"]))]
        return np.array([[beat[state] for state in self._size["states"]] for beat in beats])

    def _filled(self, values: Array) -> Array:
        return np.nan_to_num(values)

    def _seeded(self, beat: int, cotangent: Array) -> Beat:
        fields = zip(self._size["states"], map(on_grid, cotangent[beat]), strict=True)
        return self._beats[beat] | {"final_cotangent": dict(fields)}


class Traces(Simulation):
    """The traces of all receivers, of shape (receivers, steps). `rows` has each beat's slice."""

    def __init__(self, job: JobLike, parameters: Sequence[str], cluster: Cluster | None) -> None:
        super().__init__(job, parameters, cluster)
        counts = self._size["receivers"]
        self.rows = [slice(*ends) for ends in pairwise(accumulate(counts, initial=0))]
        self._traced_rows = list(compress(self.rows, counts))

    @property
    def shape(self) -> tuple[int, ...]:
        return (self.rows[-1].stop, self._size["steps"])

    def by_beat(self, values: Any) -> Any:
        return [values[rows] for rows in self.rows]

    def _simulated_beats(self) -> list[Beat]:
        if not any(self._size["receivers"]):
            raise BadInputError("the job has no traces, since no beat has receivers")
        return list(compress(self._beats_without(*_LOSS_KEYS), self._size["receivers"]))

    def _read(self, results: Sequence[Result]) -> Array:
        return np.concatenate([r.traces(i) for r in results for i in range(len(r.info["beats"]))])

    def _seeded(self, beat: int, cotangent: Array) -> Beat:
        key = "trace_cotangent" if self._size["activation_times"] else "cotangent"
        return self._beats[beat] | {key: cotangent[self._traced_rows[beat]]}


class Signals(Simulation):
    """The leads' signals, of shape (beats, leads, samples)."""

    @property
    def shape(self) -> tuple[int, ...]:
        return (self._size["beats"], len(self._size["leads"]), self._size["samples"])

    def _simulated_beats(self) -> list[Beat]:
        if not self._size["leads"]:
            raise BadInputError("the job has no signals, since it lacks the table [signals]")
        return self._beats_without(*_LOSS_KEYS, "receivers")

    def _read(self, results: Sequence[Result]) -> Array:
        return np.stack([r.signals(i) for r in results for i in range(len(r.info["beats"]))])

    def _seeded(self, beat: int, cotangent: Array) -> Beat:
        return self._beats[beat] | {"signal_cotangent": cotangent[beat]}
