"""A job file's keys as Python values, with arrays in place of file names where the user likes."""

import contextlib
import json
import re
from collections.abc import Callable, Mapping, Sequence, Set
from os import PathLike, fspath
from pathlib import Path
from types import MappingProxyType
from typing import Any, ClassVar, Literal
from weakref import WeakValueDictionary

import numpy as np

from . import _core
from ._arrays import Described, Earlier, Input, declared, taken
from ._errors import BadInputError

StrPath = str | PathLike[str]
GRID_KEYS = ("shape", "spacing", "origin")
_LONGEST_LIST = 3
_IMAGE_FILE = re.compile(r"\.(nii|nii\.gz|h5|hdf5|nc)(:|$)", re.IGNORECASE)
_FIELD_KEY = re.compile(
    r"(tissue|model)\.\w+|grid\.mask|fit\.regions|beat.*\.(observed|weights|cotangent|region)"
    r"|beat.*\.(observed_repolarisation|observed_apd|repolarisation_cotangent)"
    r"|beat.*\.(initial|final_cotangent)\.\w+|signals\.lead_fields.*"
)
_INPUT_KEY = re.compile(r"(beat|signals)\b.*\.(observed\w*|electrodes|receivers|positions|wavelet)")
_UNITS = {
    "mm": (
        "spacing",
        "origin",
        "center",
        "radius",
        "lo",
        "hi",
        "receivers",
        "positions",
        "electrode_radius",
    ),
    "ms": (
        "dt",
        "duration",
        "start",
        "offset",
        "observed",
        "trace_interval",
        "wavelet_interval",
        "signal_smoothing",
        "signal_offset",
        "observed_repolarisation",
        "observed_apd",
        "snapshot_times",
        "snapshot_interval",
    ),
    "1/ms": ("frequency",),
    "Hz": ("low_pass", "high_pass"),
    "m/s": ("speed",),
    "S/m": ("sigma_bath",),
    "mV": ("voltage_scale",),
}


class StateInVelocities(dict[str, Any]):
    """The final state of a run in m/s. Beats that go on from one are as one long run, which does
    not doubt its tired cells either. Users hold a plain dict, since JAX takes no other."""

    _arrays: ClassVar[WeakValueDictionary[int, Any]] = WeakValueDictionary()
    _hashes: ClassVar[set[str]] = set()

    @classmethod
    def note(cls, state: Mapping[str, Any]) -> None:
        """From now on, this process knows its arrays, and any with the same values."""
        cls._arrays.update({id(one): one for one in state.values()})
        cls._hashes.update(map(_core.hash_of, state.values()))

    @classmethod
    def knows(cls, table: Mapping[str, Any]) -> bool:
        """Whether the table is such a state."""

        def is_known(one: Any) -> bool:
            if not cls._hashes or not isinstance(one, np.ndarray) or one.dtype != float:
                return False
            return id(one) in cls._arrays or _core.hash_of(one) in cls._hashes

        return isinstance(table, cls) or (bool(table) and all(map(is_known, table.values())))


class Job:
    """What to compute. `keys` mirrors a job file; file names in it are relative to `folder`.

    It has its own copy of the keys and of every array that could still be written to.
    """

    # Functions set it: to a fit's "misfit" as a gradient job.
    use: Literal["job", "misfit"] = "job"
    # And this, so that their evaluations read a file once.
    memo: _core.Memo | None = None
    # And this, if their sigma_l stands for the job's velocity_l, whose units are not in doubt.
    tuned_along = False
    # And this, to the fields and the offsets that they have copied from a fit. Nor are those.
    from_fit: frozenset[str] = frozenset()
    # The images whose files were there when it was made. Old pickles have none.
    found_images: frozenset[str] = frozenset()
    # Likewise, by key, the grids of the results that it starts from.
    earlier_grids: Mapping[str, Any] = MappingProxyType({})

    def __init__(self, keys: Mapping[str, Any], folder: StrPath = ".") -> None:
        self.keys: dict[str, Any] = map_values(keys, _own_value)
        self.folder = Path(folder).absolute()
        self.found_images = _found_images(self)
        self.earlier_grids = _earlier_grids(self)

    @classmethod
    def load(cls, path: StrPath) -> "Job":
        """Reads a job file, in TOML or JSON."""
        return cls(_core.read_keys(Path(path)), Path(path).parent)

    def replace(self, **changes: Any) -> "Job":
        """A job with other values: `job.replace(kind="forward", tissue={"sigma_t": 0.1})`.

        Tables are merged, anything else is replaced, and None removes a key.
        An image that is replaced still places the grid and the plain arrays, unless a new image
        takes the place of `grid.mask`. So does an earlier result, until a new one is given.
        """
        merged = _merge(self.keys, changes)
        job = Job(merged, self.folder)
        job.found_images |= self.found_images
        before, now, gone = _images(self.keys), _images(job.keys), _replaced_images(self.keys)
        for key, image in before.items():
            if not _is_same(now.get(key), image) and _may_be_sound(image, self):
                _keep_image(gone, key, image)
        old, new = _earlier_results(self.keys), _earlier_results(job.keys)
        if all(any(_is_same(one, other) for other in old.values()) for one in new.values()):
            for key, grid in {**self.earlier_grids, **_earlier_grids(self)}.items():
                if _is_same(new.get(key), old.get(key)):
                    job.earlier_grids = {key: grid, **job.earlier_grids}
                else:
                    gone.setdefault(key, _blank_image(**grid))
        else:
            gone = {key: image for key, image in gone.items() if not key.endswith("_from")}
        if "grid.mask" in now and not _is_same(now["grid.mask"], before.get("grid.mask")):
            # Others may still turn the plain arrays that stay.
            stays = any(
                _is_same(_fields(self.keys).get(key), field)
                for key, field in _fields(merged).items()
            )
            gone = {
                k: image for k, image in gone.items() if stays and not k.startswith("grid.mask")
            }
        given = changes.get("inputs", {})
        if given is not None and "replaced" not in given:
            job.keep_replaced(gone)
        return job

    def keep_replaced(self, gone: Mapping[str, Any]) -> None:
        """Sets `inputs.replaced`."""
        others = {k: v for k, v in self.keys.pop("inputs", {}).items() if k != "replaced"}
        if inputs := others | ({"replaced": dict(gone)} if gone else {}):
            self.keys["inputs"] = inputs

    def check(self) -> dict[str, Any]:
        """Validates the job, and gives its size and needs as `adhex check --json` does."""
        return dict(json.loads(prepare(self)[0].describe()))

    def unit_of(self, key: str) -> str:
        """The unit of a key's plain numbers."""
        model = self.keys.get("model") or {}
        table, _, last = key.rpartition(".")
        name = last.partition("[")[0]
        if table.endswith(".initial"):
            return _core.state_unit(model.get("name"), name)
        if name.endswith("_reach"):
            return "mm"
        units = {one: unit for unit, names in _UNITS.items() for one in names}
        if table in ("", "model", "tissue", "fit.bounds"):
            units |= _core.parameter_units(model.get("name"))
        return units.get(name, "1")


JobLike = Job | Mapping[str, Any] | StrPath


def as_job(job: JobLike) -> Job:
    """A job from its keys or from its file's path."""
    if isinstance(job, Job):
        return job
    return Job(job) if isinstance(job, Mapping) else Job.load(job)


def as_list(tables: Any) -> list[Any]:
    """One table may stand for a list of one."""
    return tables if isinstance(tables, list) else [tables]


def prepare(
    job: Job, connection: _core.Connection | None = None
) -> tuple[_core.Submission, dict[str, Input]]:
    """Has the engine check the job, also against a cluster's size, and cut up its arrays.

    Also gives those arrays, under the names that stand for them in the result's keys.
    """
    inputs: dict[str, Input] = {}
    arrays: dict[str, _core.Array] = {}

    def set_aside(value: Any, key: str) -> Any:
        value = _own_value(value, key)
        if isinstance(value, str | int):
            return value
        given = value if isinstance(value, Input) else Described(np.asarray(value))
        try:
            if isinstance(given, Described) and _is_list(given, key):
                return _plain_numbers(given, job, key)
            inputs[f"<{key}>"] = given
            arrays.update(given.for_engine(f"<{key}>"))
        except BadInputError as error:
            raise BadInputError(f"{key}: {error}") from None
        return f"<{key}>"

    keys = json.dumps(map_values(job.keys | _accepted_for_states(job), set_aside))
    try:
        made = _core.Submission(
            keys,
            job.folder,
            arrays,
            job.use,
            job.tuned_along,
            set(job.from_fit),
            job.memo,
            connection,
        )
        return made, inputs
    finally:
        _require_unchanged(inputs)


def _accepted_for_states(job: Job) -> dict[str, Any]:
    beats = [beat for beat in as_list(job.keys.get("beat")) if isinstance(beat, Mapping)]
    states = [beat[key] for beat in beats for key in ("initial", "initial_from") if key in beat]
    if not states or not all(isinstance(state, StateInVelocities) for state in states):
        return {}
    return {"accept": [*as_list(job.keys.get("accept") or []), "rested-velocity"]}


def _require_unchanged(inputs: Mapping[str, Input]) -> None:
    for name, given in inputs.items():
        try:
            if isinstance(given, Described):
                given.require_unchanged()
        except BadInputError as error:
            raise BadInputError(f"{name.strip('<>')}: {error}") from None


def map_values(value: Any, change: Callable[[Any, str], Any], key: str = "") -> Any:
    """Copies tables and lists, with change(value, key) for all else. None stays as it is.

    A table that describes an input counts as that input.
    """
    if isinstance(value, Mapping) and _INPUT_KEY.fullmatch(key):
        return change(declared(value, key), key)
    if isinstance(value, Mapping):
        table = {
            name: map_values(item, change, f"{key}.{name}" if key else name)
            for name, item in value.items()
        }
        is_state = key.endswith((".initial", ".initial_from"))
        return StateInVelocities(table) if is_state and StateInVelocities.knows(value) else table
    if isinstance(value, list | tuple) or (key == "accept" and isinstance(value, Set)):
        return [map_values(item, change, f"{key}[{i}]") for i, item in enumerate(value)]
    return None if value is None else change(value, key)


def _merge(table: Mapping[str, Any], changes: Mapping[str, Any]) -> dict[str, Any]:
    merged = dict(table)
    for key, value in changes.items():
        own = table.get(key)
        is_table = isinstance(value, Mapping)
        merged[key] = _merge(own if isinstance(own, Mapping) else {}, value) if is_table else value
    return {key: value for key, value in merged.items() if value is not None}


def turned_images(job: Job, names: Sequence[str]) -> dict[str, Any]:
    """Its images, also the replaced ones, that the engine knows by these names."""
    found: dict[str, Any] = {}
    for path, images in ("inputs.replaced.", _replaced_images(job.keys)), ("", _images(job.keys)):
        for key, image in images.items():
            if (image if isinstance(image, str) else f"<{path}{key}>") in names:
                _keep_image(found, key, image)
    return found


def _replaced_images(keys: Mapping[str, Any]) -> dict[str, Any]:
    return dict((keys.get("inputs") or {}).get("replaced") or {})


def _keep_image(kept: dict[str, Any], key: str, image: Any) -> None:
    """A key that has had several gets a prime for each later one."""
    while key in kept and not _lies_alike(kept[key], image):
        key += "'"
    kept.setdefault(key, image)


def _is_same(image: Any, other: Any) -> bool:
    return image is other or (isinstance(image, str) and image == other)


def _lies_alike(image: Any, other: Any) -> bool:
    if isinstance(image, Described) and isinstance(other, Described) and image.axes:
        places = [(one.values.shape, one.axes, one.others, one.meshes) for one in (image, other)]
        return places[0] == places[1]
    return _is_same(image, other)


def _earlier_results(keys: Mapping[str, Any]) -> dict[str, Any]:
    """By key, those that a job starts from."""
    found = {}

    def look(value: Any, key: str) -> None:
        if key.endswith("_from") and not key.startswith("inputs."):
            found[key] = value

    map_values(keys, look)
    return found


def _earlier_grids(job: Job) -> dict[str, Any]:
    """By key, those of the results that the job starts from, unless it states its own."""
    grids: dict[str, Any] = {}
    own = job.keys.get("grid")
    if isinstance(own, Mapping) and own.keys() >= set(GRID_KEYS):
        return grids
    for key, result in _earlier_results(job.keys).items():
        # The engine says what is wrong with one that is no result.
        with contextlib.suppress(OSError, ValueError, LookupError, TypeError):
            if isinstance(result, Earlier):
                info = result.info
            else:
                info = json.loads((job.folder / result / "result.json").read_bytes())
            grids[key] = {name: info["job"][name] for name in GRID_KEYS}
    return grids


def _blank_image(shape: list[int], spacing: list[float], origin: list[float]) -> Described:
    """It places a grid, and takes no memory."""
    place = {"spacing_mm": (spacing, False, ""), "origin_mm": (origin, False, "")}
    return Described(np.broadcast_to(0.0, shape), attributes=place)


def _found_images(job: Job) -> frozenset[str]:
    names = [image for image in _images(job.keys).values() if isinstance(image, str)]
    return frozenset(name for name in names if _is_there(job.folder / name))


def _is_there(name: Path) -> bool:
    try:
        return _core.array_file_of(name).exists()
    except (BadInputError, OSError):
        return False


def _may_be_sound(image: Any, job: Job) -> bool:
    """One that never was has placed nothing, and `replace` must be able to mend it."""
    if isinstance(image, str):
        settled = image in (job.keys.get("inputs") or {}).get("hashes", ())
        return settled or image in job.found_images | _found_images(job)
    try:
        image.read()
    except BadInputError:
        return bool(image.hash)
    return True


def _fields(keys: Mapping[str, Any]) -> dict[str, Any]:
    """By key, those that are no numbers."""
    found = {}

    def look(value: Any, key: str) -> None:
        if _FIELD_KEY.fullmatch(key) and key != "model.name" and not isinstance(value, int | float):
            found[key] = value

    map_values(keys, look)
    return found


def _has_place(given: Described) -> bool:
    return bool(given.axes or given.meshes) or "spacing_mm" in (given.attributes or {})


def _images(keys: Mapping[str, Any]) -> dict[str, Any]:
    """By key, the fields that may say where they are."""
    return {
        key: value
        for key, value in _fields(keys).items()
        if (isinstance(value, str) and _IMAGE_FILE.search(value))
        or (isinstance(value, Described) and _has_place(value))
    }


def _own_value(value: Any, key: str) -> Any:
    if isinstance(value, str | PathLike):
        return fspath(value)
    return value if isinstance(value, int | float) else taken(value, key)


def _is_list(given: Described, key: str) -> bool:
    """Whether the engine takes it as numbers among the keys, and not as an array."""
    is_short = given.values.size <= _LONGEST_LIST or key.endswith(".snapshot_times")
    return given.values.ndim <= 1 and is_short and not given.options


def _plain_numbers(given: Described, job: Job, key: str) -> Any:
    """A number or a short list, as JSON has it."""
    given.require_unchanged()
    values = given.values
    if given.unit or given.attributes or given.axes:
        array = given.read()
        converted = array.values(job.unit_of(key) if array.has_unit() else "")
        values = values if np.array_equal(converted, values) else converted
    if not np.isfinite(values).all():
        raise BadInputError(f"{values} is not finite")
    return values.tolist()
