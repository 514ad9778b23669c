"""A user's arrays and tables as values that never change, with all that describes them."""

import contextlib
import copy
import csv
import json
import mmap
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from os import PathLike, fspath
from pathlib import Path
from typing import Any, Protocol, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from . import _core, _metadata, _tables
from ._errors import BadInputError
from ._metadata import Attributes, Axis, Mesh, Remark

_UNFITTED = ("activation_", "traces_", "signals_", "grad_")
_LOST = "lost"
_CHANGED = "its values have changed since the job took them, as when a mapped file is saved again"


@runtime_checkable
class _ResultLike(Protocol):
    info: dict[str, Any]
    arrays: dict[str, NDArray[np.float64]]


@dataclass(frozen=True, eq=False)
class Described:
    """Numbers with all that describes them. The engine's reader uses or refuses that."""

    values: NDArray[Any] = field(repr=False)
    unit: str = ""
    axes: list[Axis] = field(default_factory=list, repr=False)
    in_grid_order: bool = False
    attributes: Attributes | None = None
    others: tuple[Axis, ...] = ()
    fill: tuple[bool, float | None] = (False, None)
    hash: str = ""  # Of values that were not copied, and that others can change.
    meshes: tuple[Mesh, ...] = ()
    remarks: tuple[Remark, ...] = ()
    options: str = ""  # The job's description of it, as it would follow a file's name.

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        return np.array(self.values, dtype) if copy else np.asarray(self.values, dtype)

    def __getstate__(self) -> dict[str, Any]:
        """Values that have changed are left out, and the hash then refuses each use."""
        try:
            self.require_unchanged()
        except BadInputError:
            return self.__dict__ | {"values": np.zeros(0), "hash": _LOST}
        return self.__dict__ | {"hash": ""}

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state, axes=[Axis(*axis) for axis in state["axes"]])

    def read(self) -> _core.Array:
        if self.hash == _LOST:
            raise BadInputError(_CHANGED)
        _require_whole(self.values)
        meshes = [mesh.for_engine() for mesh in self.meshes]
        metadata = self.unit, self.attributes or {}, self.axes, self.others, meshes, *self.fill
        return _core.Array(self.values, (*metadata, self.remarks), self.in_grid_order)

    def for_engine(self, name: str) -> dict[str, _core.Array]:
        return {name: self.read().with_options(self.options)}

    def require_unchanged(self) -> None:
        if self.hash and _hash_of(self.values) != self.hash:
            raise BadInputError(_CHANGED)

    def save(self, stem: Path) -> str:
        """Its name in a job file."""
        self.require_unchanged()
        if points := self.read().points():
            name = _save_points(points, self.read().title(), stem)
        elif any((self.axes, self.attributes, self.others, self.meshes, self.remarks, *self.fill)):
            self.read().write(Path(name := f"{stem}.h5"))
        else:
            np.save(f"{stem}.npy", self.values)
            name = f"{stem}.npy:unit={self.unit}" if self.unit else f"{stem}.npy"
        self.require_unchanged()
        return name + self.options


@dataclass(frozen=True, eq=False)
class Table:
    """Columns under their headings, which the engine reads as it does a CSV file."""

    columns: list[_tables.Column] = field(repr=False)
    remarks: tuple[Remark, ...] = ()
    options: str = ""  # As in Described.

    def for_engine(self, name: str) -> dict[str, _core.Array]:
        return {name: _core.Array(self.columns, self.remarks).with_options(self.options)}

    def save(self, stem: Path) -> str:
        """In a CSV file, a matrix's headings could pass for values, or its values for headings."""
        if _tables.is_matrix(self.columns):
            matrix = _matrix(self.columns, _tables.axes_of_table(self.columns))
            return replace(matrix, remarks=self.remarks, options=self.options).save(stem)
        title = _core.Array(self.columns, self.remarks).title()
        return _save_points(self.columns, title, stem) + self.options


def _save_points(columns: list[_tables.Column], title: str, stem: Path) -> str:
    headings, cells = zip(*columns, strict=True)
    if any(str(cell).lstrip().startswith("#") for cell in cells[0]):  # It is no remark.
        headings, cells = ("", *headings), ([""] * len(cells[0]), *cells)
    with Path(f"{stem}.csv").open("w", encoding="utf-8", newline="") as file:
        csv.writer(file).writerows([f"# {line}"] for line in title.splitlines())
        if headings != tuple(map(str, range(len(headings)))):
            csv.writer(file).writerow(headings)
        csv.writer(file).writerows(map(_as_read, row) for row in zip(*cells, strict=True))
    return f"{stem}.csv"


@dataclass(frozen=True, eq=False)
class Earlier:
    """The fields and the sources of a result that a fit continues from, on that result's grid."""

    info: dict[str, Any] = field(repr=False)
    fields: dict[str, NDArray[Any]] = field(repr=False)

    def for_engine(self, name: str) -> dict[str, _core.Array]:
        grid = self.info["job"]
        text = np.frombuffer(json.dumps(self.info).encode(), np.uint8)
        return Described(text).for_engine(f"{name}/result.json") | {
            f"{name}/{parameter}.npy": _core.Array(values, grid["spacing"], grid["origin"])
            for parameter, values in self.fields.items()
        }

    def save(self, stem: Path) -> str:
        stem.mkdir()
        (stem / "result.json").write_text(json.dumps(self.info), encoding="utf-8")
        for parameter, values in self.fields.items():
            np.save(stem / f"{parameter}.npy", values)
        return str(stem)


Input = Described | Table | Earlier


def taken(value: Any, key: str) -> NDArray[Any] | Input:
    """A copy of an array, a quantity, a table or a result."""
    if isinstance(value, Input):
        return value
    if isinstance(value, _ResultLike):
        fitted = {k: _frozen(v) for k, v in value.arrays.items() if not k.startswith(_UNFITTED)}
        return Earlier(copy.deepcopy(value.info), fitted)
    try:
        return _described(value)
    except BadInputError as error:
        raise BadInputError(f"{key}: {error}") from None


def declared(table: Mapping[str, Any], key: str) -> str | Input:
    """The input that a table such as `{"data": ecg, "rate": 500}` describes."""
    keys = {k: v.item() if isinstance(v, np.generic) else v for k, v in table.items()}
    data = keys.pop("data", None)
    if data is None:
        raise BadInputError(f"{key}.data is missing; it must be an array or the name of its file")
    options = _core.options_of(key, json.dumps(keys, default=str))
    if isinstance(data, str | PathLike):
        return fspath(data) + options
    if isinstance(data, list | tuple) and not _is_plain(data):
        raise BadInputError(
            f"{key}.data is a list, in which arrays would lose their names, units and masks; join "
            "them, as with pd.concat, xr.concat or np.ma.stack"
        )
    given = taken(data, key)
    if isinstance(given, Earlier):
        raise BadInputError(f"{key}.data must be an array or a table, and not a result")
    whole = Described(given) if isinstance(given, np.ndarray) else given
    return replace(whole, options=whole.options + options)


def _is_plain(value: Any) -> bool:
    """Whether it holds numbers, and nothing that describes them."""
    if isinstance(value, list | tuple):
        return all(map(_is_plain, value))
    if isinstance(value, int | float | np.generic) or type(value) in (np.ndarray, np.memmap):
        return True
    is_known = np.ma.isMaskedArray(value) or isinstance(value, Input)
    return not is_known and isinstance(_described(value), np.ndarray)


def _described(value: Any) -> NDArray[Any] | Described | Table:
    remarks = _metadata.remarks_of(value)
    if columns := _tables.columns_of(value):
        is_frame = _metadata.is_pandas(value) and _tables.is_matrix(columns)
        axes = _tables.axes_of_frame(value, columns) if is_frame else []
        levels = (
            [*_metadata.levels_of(value.index, 0), *_metadata.levels_of(value.columns, 1)]
            if axes
            else []
        )
        if is_frame and not axes and (numbers := _metadata.row_numbers(value)):
            axes, levels = _tables.axes_of_table(columns), [numbers]
        if is_frame and not axes and remarks:
            axes = _tables.axes_of_table(columns)
        if not axes:
            return Table(columns, remarks)
        attributes = _metadata.attributes_of(value)
        matrix = _matrix(columns, axes)
        return replace(matrix, attributes=attributes, others=tuple(levels), remarks=remarks)
    axes = _metadata.axes_of(value)
    values = _frozen(_metadata.numbers(value))
    found = Described(
        values,
        _metadata.own_unit(value),
        axes,
        attributes=_metadata.attributes_of(value),
        others=_metadata.others_of(value),
        meshes=_metadata.meshes_of(value),
        fill=_metadata.fill_of(value),
        remarks=remarks,
        hash="" if isinstance(_owner(values), bytes) else _hash_of(values),
    )
    says_more = found.unit or axes or found.attributes or found.others or any(found.fill)
    return found if says_more or found.meshes or found.hash or remarks else values


def _as_read(cell: float | str) -> str:
    """A whole number may be a name, and the engine reads it with no ".0"."""
    return cell if isinstance(cell, str) else repr(cell).removesuffix(".0")


def _matrix(columns: list[_tables.Column], axes: list[Axis]) -> Described:
    return Described(np.array([cells for _, cells in columns], float).T, axes=axes)


def _owner(array: NDArray[Any]) -> Any:
    """What holds its memory, or None if an array does."""
    base: Any = array
    while isinstance(base, np.ndarray):
        base = base.base
    return base


def _require_whole(array: NDArray[Any]) -> None:
    """Reading a mapped file past its end would end the program."""
    base: Any = array
    start = 0
    while isinstance(base, np.ndarray):
        start, base = getattr(base, "offset", start), base.base
    with contextlib.suppress(OSError):  # It maps no file.
        start -= start % mmap.ALLOCATIONGRANULARITY
        if isinstance(base, mmap.mmap) and base.size() < start + len(base):
            raise BadInputError(_CHANGED)


def _hash_of(array: NDArray[Any]) -> str:
    _require_whole(array)
    return _core.hash_of(array)


def _frozen(array: NDArray[Any]) -> NDArray[Any]:
    """A read-only array is not copied, nor a broadcast's repeats. Nobody can write to a copy."""
    base: Any = array
    while isinstance(base, np.ndarray) and not base.flags.writeable:
        base = base.base
    if not isinstance(base, np.ndarray):
        return array
    part = np.asarray(array[tuple(slice(None if stride else 1) for stride in array.strides)])
    is_large = part.nbytes > 2**24 and part.flags.forc and part.dtype.kind in "fiu"
    copied = _core.copy_to_bytes(part) if is_large else part.tobytes("A")
    own = np.ndarray(part.shape, part.dtype, copied, order="F" if np.isfortran(part) else "C")
    return np.broadcast_to(own, array.shape)
