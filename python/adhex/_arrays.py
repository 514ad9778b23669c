"""A user's arrays and tables as values that never change, with all that describes them."""

import copy
import csv
import json
import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Protocol, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from . import _core
from ._errors import BadInputError

Axis = tuple[str, list[float], str]  # A name, coordinates or none, and their unit.
_TABLE_AXES = 2
_UNFITTED = ("activation_", "traces_", "grad_")


@runtime_checkable
class _ResultLike(Protocol):
    info: dict[str, Any]
    arrays: dict[str, NDArray[np.float64]]


@dataclass(frozen=True, eq=False)
class Described:
    """Numbers with a unit or with named axes. The engine's reader uses or refuses those."""

    values: NDArray[Any] = field(repr=False)
    unit: str = ""
    axes: list[Axis] = field(default_factory=list, repr=False)
    in_grid_order: bool = False

    def for_engine(self, name: str) -> dict[str, _core.Array]:
        return {name: _core.Array(self.values, self.unit, self.axes, self.in_grid_order)}

    def save(self, stem: Path) -> str | None:
        """Its name in a job file, or None since a .npy file can't hold its axes."""
        if self.axes:
            return None
        np.save(f"{stem}.npy", self.values)
        return f"{stem}.npy:unit={self.unit}" if self.unit else f"{stem}.npy"


@dataclass(frozen=True, eq=False)
class Table:
    """Columns under their headings, which the engine reads as it does a CSV file."""

    columns: list[tuple[str, list[float] | list[str]]] = field(repr=False)

    def for_engine(self, name: str) -> dict[str, _core.Array]:
        return {name: _core.Array(self.columns)}

    def save(self, stem: Path) -> str:
        headings, cells = zip(*self.columns, strict=True)
        with Path(f"{stem}.csv").open("w", encoding="utf-8", newline="") as file:
            if headings != tuple(map(str, range(len(headings)))):
                csv.writer(file).writerow(headings)
            csv.writer(file).writerows(zip(*cells, strict=True))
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
    value = _in_order_of_labels(value)
    if columns := _columns(value):
        return Table([_column(str(name), cells, key) for name, cells in columns])
    values, unit, axes = _frozen(_numbers(value, key)), _unit(value), _axes(value)
    return Described(values, unit, axes) if unit or axes else values


def _frozen(array: NDArray[Any]) -> NDArray[Any]:
    """An array that nothing can write to is not copied, and neither are a broadcast's repeats."""
    base: Any = array
    while isinstance(base, np.ndarray) and not base.flags.writeable:
        base = base.base
    if not isinstance(base, np.ndarray):
        return array
    own = np.array(array[tuple(slice(None if stride else 1) for stride in array.strides)])
    own.flags.writeable = False
    return np.broadcast_to(own, array.shape)


def _attributes(value: Any) -> Mapping[str, Any]:
    """Those of an xarray, a pandas series or an HDF5 dataset."""
    return dict(getattr(value, "attrs", {}))


def _quantity(value: Any) -> Any:
    """What may have a unit: an xarray's data, a series' array, or else the value itself."""
    if _is_xarray(value):
        return value.data
    return getattr(getattr(value, "array", None), "quantity", value)


def _unit(value: Any) -> str:
    quantity = _quantity(value)
    own = getattr(quantity, "units", None) or getattr(quantity, "unit", None)
    unit = _attributes(value).get("units", "") if own is None else own
    return unit.decode() if isinstance(unit, bytes) else str(unit)


def _numbers(value: Any, key: str) -> NDArray[Any]:
    quantity = _quantity(value)
    plain = getattr(quantity, "magnitude", quantity)
    array = np.asarray(plain)
    if array.dtype.kind not in "biuf":
        raise BadInputError(f"{key}: expected real numbers, not {array.dtype}")
    if np.ma.is_masked(plain):
        # What lies under a mask must not be read as data. NaN says "not recorded".
        array = np.where(np.ma.getmaskarray(plain), np.nan, array)
    if packing := {"scale_factor", "add_offset", "_FillValue", "missing_value"} & {
        *_attributes(value)
    }:
        raise BadInputError(
            f"{key}: its values still have to be decoded by {', '.join(sorted(packing))}; "
            'give the name of its file, as in "file.h5:dataset", or decode them first'
        )
    return array


def _axes(value: Any) -> list[Axis]:
    if not _is_xarray(value):
        return []

    def axis(name: Any) -> Axis:
        if name not in value.coords or value.coords[name].dtype.kind not in "iuf":
            return str(name), [], ""
        along = value.coords[name]
        return str(name), _numbers(along, str(name)).astype(float).tolist(), _unit(along)

    return [axis(name) for name in value.dims]


def _is_xarray(value: Any) -> bool:
    return hasattr(value, "dims") and hasattr(value, "coords")


def _labels(value: Any) -> dict[Any, list[str]]:
    """For each axis of an xarray or a series that has text in place of coordinates, that text."""
    if _is_xarray(value):
        along = {name: value.coords[name] for name in value.dims if name in value.coords}
    else:
        along = {None: value.index} if hasattr(value, "iloc") and value.ndim == 1 else {}
    return {
        axis: list(map(_text, np.asarray(labels)))
        for axis, labels in along.items()
        if labels.dtype.kind in "OUST"
    }


def _in_order_of_labels(value: Any) -> Any:
    """A vector's components may be labelled in any order: "y", "fx", "fibre_z"."""
    for axis, labels in _labels(value).items():
        letters = [label[-1:].lower() for label in labels]
        if sorted(letters) == list("xyz"):
            order = [letters.index(letter) for letter in "xyz"]
            value = value.iloc[order] if axis is None else value.isel({axis: order})
    return value


def _columns(value: Any) -> list[tuple[Any, Any]]:
    """Of a structured array, a table, or an xarray of electrodes. None for anything else."""
    if _is_xarray(value):
        for axis, labels in _labels(value).items() if value.ndim == _TABLE_AXES else ():
            is_vector = len(labels) == len("xyz")
            if not is_vector and any(re.match(r"[xX]($|[\W_])", label) for label in labels):
                return [(label, value.isel({axis: i})) for i, label in enumerate(labels)]
        return []
    if hasattr(value, "iloc") and hasattr(value, "columns"):
        return list((value.reset_index() if any(value.index.names) else value).items())
    names = getattr(getattr(value, "dtype", None), "names", None) or getattr(
        value, "column_names", getattr(value, "columns", ())
    )
    return [(name, value[name]) for name in names]


def _column(heading: str, cells: Any, key: str) -> tuple[str, list[float] | list[str]]:
    unit = _unit(cells)
    if not unit and np.asarray(cells).dtype.kind not in "biuf":
        return heading, ["" if _is_blank(cell) else _text(cell) for cell in np.asarray(cells)]
    numbers = _numbers(cells, key).astype(float)
    if numbers.ndim != 1:
        raise BadInputError(f"{key}: the column {heading} must have one number in each row")
    return f"{heading} ({unit})" if unit else heading, numbers.tolist()


def _is_blank(cell: Any) -> bool:
    return cell is None or str(cell) in {"<NA>", "NaT", "nan"}


def _text(cell: Any) -> str:
    return cell.decode() if isinstance(cell, bytes) else str(cell)
