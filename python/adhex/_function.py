"""A job that is settled once, and then evaluated with other values of its parameters."""

import json
from collections.abc import Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from types import MappingProxyType
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike

from . import _core
from ._arrays import Described, taken
from ._cluster import Cluster
from ._continued import FIBRE, FittedBeats, continues, with_fitted_fields
from ._errors import BadInputError
from ._job import GRID_KEYS, Job, JobLike, as_job, as_list, prepare, turned_images
from ._own_cluster import OWN_CLUSTER
from ._result import Array, Result
from ._velocities import with_conductivities

T = TypeVar("T")
Fields = Array  # One for each parameter, along the first axis.
CONDUCTIVITIES = ("sigma_l", "sigma_t")
# An optimiser's trial steps raise these, as a fit's do. They judge the first evaluation only.
_DOUBTS_OF_FIELDS = ("coarse-grid", "coarse-step", "units")
_SNAPSHOT_KEYS = {"snapshot_times", "snapshot_interval"}


class Function:
    """Each evaluation has a queue of its own, and leaves no result on the cluster."""

    # The images that plain arrays may be indexed as. The grid is stated, so no others matter.
    _turned: Mapping[str, Any] = MappingProxyType({})
    _tuned_along = False
    _from_fit: frozenset[str] = frozenset()
    # For each of the parameters that is an initial state, that state's name.
    _states: Mapping[str, str] = MappingProxyType({})

    def __init__(self, job: JobLike, parameters: Sequence[str], cluster: Cluster | None) -> None:
        self.parameters = _with_components(parameters)
        given = as_job(job)
        self._fit = dict(given.keys.get("fit") or {}) if given.keys.get("kind") == "fit" else None
        settling = _for_settling(given)
        checked = prepare(settling)[0]
        self._continuation = json.loads(checked.continuation())
        self._size: dict[str, Any] = json.loads(checked.describe())
        settled = _settled(given, self._size)
        self._fitted_beats = FittedBeats(given, self._continuation) if continues(given) else None
        if self._fitted_beats:
            forward = self._fitted_beats.put_into(settled).replace(
                accept="all", fit=_only_fields(given.keys["fit"])
            )
            settled = with_fitted_fields(settled, forward, self.parameters)
            self._from_fit = settled.from_fit | self._fitted_beats.offsets_taken(given)
        self._job = with_conductivities(settled, settling, self.parameters)
        self._tuned_along = self._job.tuned_along
        self._turned = turned_images(given, self._size["turned"])
        self.grid_shape: tuple[int, ...] = tuple(self._size["shape"])
        self._states = _initial_states(given, self._size["states"], self.parameters)
        self._accepted = list(_as_names(self._job.keys.get("accept") or ()))
        self._evaluated = False
        self._cluster = cluster
        self._memo = _core.Memo()

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_memo": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Unpickled arrays can be written to, so each evaluation would copy them."""
        self.__dict__.update(state, _job=state["_job"].replace(), _memo=_core.Memo())

    def owned_by(self, owner: T) -> T:
        """Has a temporary cluster that the function starts end with `owner`."""
        if self._cluster is None:
            OWN_CLUSTER.keep_for(owner)
        return owner

    def field(self, name: str, value: Any) -> Array:
        """A parameter's whole field, from a number or from an array in the grid's order."""
        values, named = self._in_place(name, value)
        shape = (*self.grid_shape, len(FIBRE)) if name == "fibres" else self.grid_shape
        if not named and same_axes(values.shape, shape):
            return values.reshape(shape)
        try:
            return np.broadcast_to(values, shape)
        except ValueError:
            raise BadInputError(f"{name} has the shape {values.shape}, not {shape}") from None

    def require_count(self, fields: Sequence[Any]) -> None:
        if len(fields) != len(self.parameters):
            raise BadInputError(f"{len(fields)} fields were given for {self.parameters}")

    def _plain(self, name: str, value: Any) -> Array:
        """With named axes it is a whole field."""
        values, named = self._in_place(name, value)
        return self.field(name, value) if named else values

    def _in_place(self, name: str, value: Any) -> tuple[Array, bool]:
        """Its values, and whether their names have put its axes in the places of x, y and z."""
        given = taken(value, name)
        if isinstance(given, np.ndarray):
            return given.astype(np.float64, copy=False), False
        if not isinstance(given, Described):
            raise BadInputError(f"{name} must be an array")
        components = len(FIBRE) if name == "fibres" else 1
        key = f"beat.initial.{self._states[name]}" if name in self._states else name
        unit, grid = self._job.unit_of(key), self._size
        try:
            return given.read().field(unit, components, grid["spacing"], grid["origin"])
        except BadInputError as error:
            raise BadInputError(f"{name}: {error}") from None

    def _running(self) -> AbstractContextManager[Cluster]:
        return OWN_CLUSTER.running() if self._cluster is None else nullcontext(self._cluster)

    def _job_with(self, fields: Fields, **changes: Any) -> Job:
        job = self._job.replace(**changes)
        by_key = self._by_key(fields)
        initial = {state: on_grid(by_key.pop(name)) for name, state in self._states.items()}
        job = _with_beats_from(job, initial)
        for name, field in by_key.items():
            table = "model" if name in job.keys.get("model", {}) else "tissue"
            job = job.replace(**{table: {name: on_grid(field)}})
        if self._evaluated:
            job = job.replace(accept={*self._accepted, *_DOUBTS_OF_FIELDS})
        job.keep_replaced(self._turned)
        job.use = "misfit" if job.keys["kind"] == "fit" else "job"
        job.memo, job.tuned_along, job.from_fit = self._memo, self._tuned_along, self._from_fit
        return job

    def _gradient_job(self, fields: Fields, **changes: Any) -> Job:
        changes = {"kind": "gradient", "differentiate": self.parameters} | changes
        return self._job_with(fields, **changes)

    def _run(self, job: Job, arrays: list[str] | None = None) -> Result:
        with self._running() as cluster:
            result = cluster._run(job, keep_result=False, arrays=arrays)
        self._evaluated = True
        return result

    def _evaluate(self, fields: Fields, **changes: Any) -> Result:
        return self._run(self._job_with(fields, **changes))

    def _gradient(self, result: Result) -> Array:
        parts = [result.gradient(name) for name in self.parameters]
        return parts[0][np.newaxis] if len(parts) == 1 else np.stack(parts)

    def _gradient_names(self, job: Job) -> list[str]:
        beats = range(len(as_list(job.keys["beat"])))
        by_states = [f"grad_{name}_{beat}" for name in self._states for beat in beats]
        return [f"grad_{name}" for name in self.parameters if name not in self._states] + by_states

    def _by_given_fibres(self, fields: Fields, gradient: Array) -> Array:
        """The engine's is by the unit fibre. A length of 0 or NaN is outside the tissue."""
        if FIBRE[0] in self.parameters:
            length = np.linalg.norm(self._by_key(fields)["fibres"], axis=-1)
            for name in FIBRE:
                gradient[self.parameters.index(name)] /= np.where(length > 0, length, 1)
        return gradient

    def _by_key(self, fields: Fields) -> dict[str, Array]:
        """Whole fields, under the job's keys."""
        whole = (np.broadcast_to(field, self.grid_shape) for field in fields)
        by_key = dict(zip(self.parameters, whole, strict=True))
        if FIBRE[0] in by_key:
            by_key["fibres"] = np.stack([by_key.pop(name) for name in FIBRE], axis=-1)
        return by_key


def on_grid(values: ArrayLike) -> Described:
    """An array whose axes run as the grid's do, however the job's images lie."""
    return Described(np.asarray(values), in_grid_order=True)


def same_axes(shape: Sequence[int], other: Sequence[int]) -> bool:
    """Whether two shapes differ only by axes of one cell."""
    return [n for n in shape if n != 1] == [n for n in other if n != 1]


def _initial_states(job: Job, states: Sequence[str], parameters: Sequence[str]) -> dict[str, str]:
    """A plug-in's parameter keeps its name, if that is also an initial state's."""
    own = _core.parameter_units((job.keys.get("model") or {}).get("name"))
    named = {f"initial_{state}": state for state in states}
    return {name: named[name] for name in parameters if name in named and name not in own}


def _with_beats_from(job: Job, initial: Mapping[str, Any]) -> Job:
    """All beats start from these states. A function returns no frames, so they write none."""
    beats = as_list(job.keys["beat"])
    if not initial and not any(beat.keys() & _SNAPSHOT_KEYS for beat in beats):
        return job
    beats = [{k: v for k, v in beat.items() if k not in _SNAPSHOT_KEYS} for beat in beats]
    for beat in beats if initial else []:
        beat["initial"] = {**(beat.get("initial") or {}), **initial}
    return job.replace(beat=beats)


def _for_settling(job: Job) -> Job:
    """The job whose grid and step the function takes."""
    kind = "fit" if job.keys.get("kind") == "fit" else "forward"
    return job.replace(kind=kind, accept="all", differentiate=None)


def _only_fields(fit: Mapping[str, Any]) -> dict[str, Any]:
    """A [fit] table that takes the same fields, and no sites."""
    kept = {*_as_names(fit.get("keep_own") or ()), "sites"}
    return {"continue_from": fit["continue_from"], "keep_own": sorted(kept)}


def _settled(job: Job, size: Mapping[str, Any]) -> Job:
    """A forward job whose grid, step and files depend neither on its fields nor on later edits."""
    return job.replace(
        kind="forward",
        fit=None,
        differentiate=None,
        grid={key: size[key] for key in GRID_KEYS},
        time={"dt": size["dt"], "steps": size["steps"], "duration": None},
        inputs={"hashes": size["hashes"]},
    )


def _as_names(names: str | Sequence[str]) -> Sequence[str]:
    return (names,) if isinstance(names, str) else names


def _with_components(parameters: Sequence[str]) -> tuple[str, ...]:
    """The names, with the three components in place of "fibres"."""
    given = _as_names(parameters)
    names = tuple(part for name in given for part in (FIBRE if name == "fibres" else (name,)))
    if 0 < len(set(FIBRE) & set(names)) < len(FIBRE):
        raise BadInputError(f'{names} has only part of the fibre; name "fibres" instead')
    if len(set(names)) < len(names):
        raise BadInputError(f"{names} has a parameter twice")
    return names
