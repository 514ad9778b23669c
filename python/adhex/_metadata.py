"""What describes a value of h5py, xarray, pandas or pint. The engine says what it means."""

import posixpath
from collections.abc import Mapping, Sequence
from pathlib import PurePosixPath
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import _core
from ._errors import BadInputError

# Each one's numbers, whether those are floats, and its text.
Attributes = Mapping[str, tuple[list[float], bool, str]]
_MOST_ENTRIES = 64
_DEEPEST = 8
_MOST_MARKS = 4
_MOST_SAMPLED = 100_000
_LIMITS = {"valid_range", "valid_min", "valid_max"}
# They describe axes and flags. Their text may have several entries.
_LISTINGS = ("axis", "axes", "ancillary_variables", "flag_values", "flag_meanings")


class Axis(NamedTuple):
    """See formats::StoredAxis."""

    name: str
    coordinates: Sequence[float] = ()
    unit: str = ""
    labels: Sequence[str] = ()
    scale: str = ""
    attributes: Attributes | None = None
    along: int | None = None


class Remark(NamedTuple):
    """See formats::Remark."""

    name: str
    numbers: Sequence[float] = ()
    texts: Sequence[str] = ()
    may_be_stale: bool = False


class Mesh(NamedTuple):
    """See formats::StoredMesh. As bytes, its values can be compared and never change."""

    about: Axis
    axes: tuple[int, ...]
    data: bytes
    dtype: str
    shape: tuple[int, ...]

    def for_engine(self) -> tuple[Axis, tuple[int, ...], NDArray[Any]]:
        return self.about, self.axes, np.frombuffer(self.data, self.dtype).reshape(self.shape)


def attributes_of(value: Any) -> Attributes:
    """Those that have a meaning, of an xarray, a pandas object or an HDF5 dataset."""
    found = _known_attributes(value)
    encoding = getattr(value, "encoding", {}) if _has_named_axes(value) else {}
    if {"scale_factor", "add_offset"} & {*encoding} and (limits := _LIMITS & {*found}):
        raise BadInputError(
            f"xarray has unpacked its values, but not its {min(limits)}; give the name of its "
            'file, as in "file.nc:variable", or open that with mask_and_scale=False'
        )
    if _has_named_axes(value):
        _refuse_stale_limits(value, found)
        return _former_packing(value, encoding) | {**found} | _absent_variables(value, found)
    if _is_h5py(value) and value.name and "axes" not in found:
        # NeXus lists the axes of a group's "signal" on the group.
        group = value.parent.attrs
        if "axes" in group and _listing(group.get("signal", ""))[2] == value.name.split("/")[-1]:
            return {**found, "axes": _listing(group["axes"])}
    return found


def _absent_variables(value: Any, found: Attributes) -> dict[str, Any]:
    """The ancillary variables that stayed behind when an xarray was taken from its dataset."""
    if "ancillary_variables" not in found:
        return {}
    names = found["ancillary_variables"][2].split()
    absent = [name for name in names if name not in getattr(value, "coords", {})]
    return {"absent_variables": ([], False, " ".join(absent))}


def _refuse_stale_limits(value: Any, found: Attributes) -> None:
    """xarray keeps attributes through arithmetic. Marks and outliers are few different numbers."""
    limits = {name: found[name][0] for name in _LIMITS & {*found} if found[name][0]}
    if not limits or {"scale_factor", "add_offset", "_Unsigned"} & {*found}:
        return
    least = limits.get("valid_range", limits.get("valid_min", [-np.inf]))[0]
    most = limits.get("valid_range", limits.get("valid_max", [np.inf]))[-1]
    values = np.unique(numbers(value).flat[:: value.size // _MOST_SAMPLED + 1])
    outside = ((values < least) | (values > most)).sum()
    if outside > max(_MOST_MARKS, np.isfinite(values).sum() / 2):
        raise BadInputError(
            f"its {min(limits)} excludes most of its values, and may be from before they were "
            "changed; remove that attribute, and write NaN where there is no value"
        )


def _former_packing(value: Any, encoding: Mapping[str, Any]) -> dict[str, Any]:
    """The step of integers that xarray has unpacked, and what became of netCDF's default fill."""
    stored = np.dtype(encoding.get("dtype", float))
    if stored.kind not in "iu" or not {"scale_factor", "add_offset"} & {*encoding}:
        return {}
    scale, offset = encoding.get("scale_factor", 1), encoding.get("add_offset", 0)
    found = {"stored_step": _attribute(np.abs(scale))}
    if stored.itemsize > 1 and "source" in encoding and encoding.get("_FillValue") is None:
        info = np.iinfo(stored)
        fill = np.array([info.max if stored.kind == "u" else info.min + 1]).astype(value.dtype)
        if fill.dtype.kind == "f":
            fill *= scale
            fill += offset
            found["_FillValue"] = _attribute(fill)
    return found


def _known_attributes(value: Any) -> Attributes:
    given = getattr(value, "attrs", {})
    found = {name: _attribute(given[name]) for name in _core.attribute_names if name in given}
    return found | {name: _listing(given[name]) for name in _LISTINGS if name in given}


def _listing(given: Any) -> tuple[list[float], bool, str]:
    entries = list(given) if isinstance(given, list | tuple) else list(np.ravel(given))
    if all(isinstance(entry, str | bytes) for entry in entries):
        return [], False, " ".join(map(text, entries))
    return _attribute(np.array([e for e in entries if isinstance(e, int | float | np.number)]))


def _attribute(given: Any) -> tuple[list[float], bool, str]:
    entries = np.ravel(given) if isinstance(given, list | tuple | np.ndarray) else [given]
    if all(isinstance(entry, int | float | np.number) for entry in entries[:_MOST_ENTRIES]):
        numbers = np.asarray(entries[:_MOST_ENTRIES])
        return numbers.astype(float).tolist(), numbers.dtype.kind == "f", ""
    return [], False, text(entries[0])


def own_unit(value: Any) -> str:
    """That of a quantity, which counts for more than an attribute."""
    quantity = _quantity(value)
    return text(getattr(quantity, "units", None) or getattr(quantity, "unit", None) or "")


def _quantity(value: Any) -> Any:
    """What may have a unit: an xarray's data, a series' array, or else the value itself."""
    if is_pandas(value):
        return value.array.quantity if hasattr(value.array, "quantity") else np.asarray(value)
    return value.data if _has_named_axes(value) else value


def numbers(value: Any) -> NDArray[Any]:
    quantity = _quantity(value)
    plain = getattr(quantity, "magnitude", quantity)
    array = np.asarray(plain)
    if array.dtype.kind not in "biuf":
        raise BadInputError(f"expected real numbers, not {array.dtype}")
    # What lies under a mask must not be read as data. NaN says "not recorded".
    return np.where(np.ma.getmaskarray(plain), np.nan, array) if np.ma.is_masked(plain) else array


def axes_of(value: Any) -> list[Axis]:
    if is_pandas(value):
        axis = axis_of_index(value.index)
        if skips_rows(value.index):
            return [axis._replace(name="index")]
        return [axis] if axis.name or axis.labels or value.index.dtype.kind == "f" else []
    if _has_named_axes(value):
        coords = getattr(value, "coords", {})
        return [
            _axis(str(dim), coords[dim]) if dim in coords else Axis(str(dim)) for dim in value.dims
        ]
    if _is_h5py(value):
        axes = [_axis_of_scale(dimension) for dimension in value.dims]
        return axes if any(axis.name or axis.scale for axis in axes) else []
    if hasattr(value, "dims") or hasattr(value, "dimensions"):
        raise BadInputError(
            f"the axes and attributes of a {type(value).__name__} can't be read; give an xarray, "
            'or the name of its file, as in "file.nc:variable"'
        )
    return []


def others_of(value: Any) -> tuple[Axis, ...]:
    """The coordinates that all of it shares, and further ones along one of its axes."""
    if is_pandas(value):
        name = getattr(value, "name", None) if value.ndim == 1 else None
        own = [Axis("name", labels=[name])] if isinstance(name, str) and name else []
        if not axes_of(value) and (rows := row_numbers(value)):
            own.append(rows)
        return (*levels_of(value.index, 0), *own)
    level = _core.other_level_in(str(getattr(value, "name", "")))
    return ((Axis("level", labels=[level]),) if level else ()) + tuple(
        (_axis_of_dataset("", one) if _is_h5py(one) else _axis(name, one))._replace(
            along=axes[0] if axes else None
        )
        for name, one, axes in _coordinates_of(value)
        if _rank(one) <= 1
    )


def remarks_of(value: Any) -> tuple[Remark, ...]:
    """Its name, its other attributes, and for an HDF5 dataset what stands in its groups."""
    may_be_stale = not _is_h5py(value) or fill_of(value)[0]
    remarks = _other_attributes(value, "", of_array=True)
    own = "" if is_pandas(value) else str(getattr(value, "name", ""))
    if _core.hints_in(own):
        remarks.append(Remark(_core.own_name_key, texts=[own]))
    if _is_h5py(value) and value.name:
        path = PurePosixPath(value.name)
        used = [path.name, *path.parts, *(name for name, _, _ in _coordinates_of(value))]
        for group in path.parents:
            remarks += _contents(value.file[str(group)], "", used, value.shape)
    return tuple(remark._replace(may_be_stale=may_be_stale) for remark in remarks)


def _other_attributes(owner: Any, prefix: str, of_array: bool) -> list[Remark]:
    given = getattr(owner, "attrs", {})
    names = [name for name in given if not _core.is_read_elsewhere(str(name), of_array)]
    remarks = [_remark(f"{prefix}{name}", given[name]) for name in names]
    return [remark for remark in remarks if remark.texts != [""]]


def _contents(group: Any, prefix: str, used: list[str], own: tuple[int, ...]) -> list[Remark]:
    """As add_group() in formats/arrays/hdf5_attributes.cpp gives them."""
    remarks = _other_attributes(group, prefix, of_array=False)
    for name in group:
        is_used = name in used and not (prefix and name == used[0])
        if is_used or name[0] == "#" or hasattr(group.get(name, getlink=True), "path"):
            continue
        member = group[name]
        if _is_h5py(member) and not member.is_scale:
            is_text = member.dtype.kind in "OS"
            count = _core.values_to_read(prefix + name, member.shape or (), is_text, own)
            if count is not None:
                remarks.append(_remark(prefix + name, member[()] if count else []))
            if "rate" in member.attrs and not member.shape:
                remarks += _other_attributes(member, f"{prefix}{name}/", of_array=True)
        elif hasattr(member, "keys") and not _is_another_recording(member, used[0], own):
            is_deep = prefix.count("/") > _DEEPEST
            remarks += (
                [Remark(prefix)] if is_deep else _contents(member, f"{prefix}{name}/", used, own)
            )
    return remarks


def _is_another_recording(group: Any, name: str, own: tuple[int, ...]) -> bool:
    if "signal" in group.attrs or name not in group:
        return "signal" in group.attrs
    shape = getattr(group.get(name), "shape", own) or ()
    return len(shape) - shape.count(1) >= len(own) - own.count(1)


def _remark(name: str, given: Any) -> Remark:
    is_list = isinstance(given, list | tuple | np.ndarray)
    entries = list(given.flat if isinstance(given, np.ndarray) else given) if is_list else [given]
    if all(isinstance(entry, int | float | np.integer | np.floating) for entry in entries):
        return Remark(name, [*map(float, entries)])
    return Remark(name, texts=[*map(text, entries)])


def meshes_of(value: Any) -> tuple[Mesh, ...]:
    """The coordinates that span several of its axes."""
    meshes = []
    for name, one, axes in _coordinates_of(value):
        if _rank(one) <= 1:
            continue
        if one.dtype.kind not in "biuf":
            _core.refuse_mesh_of_text(name)
            continue
        values = numbers(one)
        once = values[tuple(slice(None if stride or not axes else 1) for stride in values.strides)]
        about = Axis(name, unit=own_unit(one), attributes=_known_attributes(one))
        meshes.append(Mesh(about, axes, once.tobytes(), once.dtype.str, once.shape))
    return tuple(meshes)


def _coordinates_of(value: Any) -> list[tuple[str, Any, tuple[int, ...]]]:
    """Those that are no axis: each one's name, itself, and the axes that it is said to follow."""
    if not _is_h5py(value):
        coords = getattr(value, "coords", {}) if _has_named_axes(value) else {}
        return [
            (str(name), one, tuple(map(value.dims.index, one.dims)))
            for name, one in coords.items()
            if name not in value.dims
        ]
    found: dict[str, tuple[Any, tuple[int, ...]]] = {
        scale.name: (scale, (axis,))
        for axis, dimension in enumerate(value.dims)
        for scale in dimension.values()[1:]
    }
    scales = [_scale_of(dimension) for dimension in value.dims]
    lists = {"coordinates": _listing(value.attrs.get("coordinates", "")), **attributes_of(value)}
    keys = ["coordinates", "ancillary_variables", *([] if axes_of(value) else ["axes"])]
    listed = " ".join(lists[key][2] for key in keys if key in lists)
    for name in listed.replace(",", " ").replace(":", " ").split():
        groups = PurePosixPath(value.name).parents
        paths = [posixpath.normpath(group / name) for group in groups]
        one: Any = next((value.file.get(path) for path in paths if path in value.file), None)
        if not _is_h5py(one) or one.name in {*scales, *found, value.name}:
            continue
        own = [_scale_of(dimension) for dimension in one.dims][: _rank(one)]
        if one.size == 1 or not all(own):
            found[one.name] = one, ()
        elif {*own} <= {*scales}:
            found[one.name] = one, tuple(map(scales.index, own))
    return [(path.rpartition("/")[2], one, axes) for path, (one, axes) in found.items()]


def _holds_letters(dataset: Any) -> bool:
    """netCDF stores a list of names as a matrix of single letters, with a row for each."""
    return _is_h5py(dataset) and dataset.ndim == 2 and dataset.dtype == "S1"


def _rank(coordinate: Any) -> int:
    return 1 if coordinate.size == 1 or _holds_letters(coordinate) else int(coordinate.ndim)


def _scale_of(dimension: Any) -> str:
    return str(dimension[0].name) if dimension else ""


def fill_of(value: Any) -> tuple[bool, float | None]:
    """Whether it is netCDF's, and what unwritten values read as if the writer chose that."""
    if not _is_h5py(value):
        return _has_named_axes(value) and "source" in getattr(value, "encoding", {}), None
    netcdf = "_Netcdf4Coordinates" in value.attrs or "_NCProperties" in value.file.attrs
    return netcdf, float(value.fillvalue)


def row_numbers(table: Any) -> Axis | None:
    """An index of numbers may tell receivers or a map's rows apart, or show that rows are gone."""
    index = table.index
    if index.dtype.kind not in "iuf" or np.array_equal(index, range(len(index))):
        return None
    return Axis("", labels=[*map(str, index)], along=0)


def skips_rows(index: Any) -> bool:
    """Whether pandas' own numbers rise with gaps, as after `dropna`."""
    if index.name is not None or index.dtype.kind not in "iu" or len(index) <= 1:
        return False
    steps = np.diff(np.asarray(index, float))
    return bool(steps.min() > 0 and steps.max() > 1.5 * steps.mean())


def axis_of_index(index: Any) -> Axis:
    """An index of spans or dates is one of times, whatever its name."""
    if index.nlevels > 1:
        levels = [index.get_level_values(number) for number in range(index.nlevels)]
        varying = [level for level in levels if level.nunique() > 1] or levels[-1:]
        if len(varying) == 1:
            return axis_of_index(varying[0])
        meanings = [_core.axis_meaning(str(level.name)) for level in varying]
        for level, meaning in zip(varying, meanings, strict=True):
            if meaning in {"place", "time"}:
                raise BadInputError(f'its "{level.name}" is one of several levels; keep only one')
        names = [level for level, of in zip(varying, meanings, strict=True) if of == "ids"]
        if len(names) == 1 and names[0].is_unique and names[0].dtype.kind in "OUST":
            return axis_of_index(names[0])
        return Axis("", labels=[" ".join(map(text, row)) for row in zip(*varying, strict=True)])
    axis = _axis("" if index.name is None else str(index.name), np.asarray(index))
    return axis._replace(name="time") if index.dtype.kind in "mM" else axis


def levels_of(index: Any, along: int) -> list[Axis]:
    """Each of several, since any may name the receivers."""
    levels = [index.get_level_values(number) for number in range(index.nlevels)]
    return [
        _axis(str(one.name or ""), np.asarray(one))._replace(along=along)
        for one in levels
        if len(levels) > 1 and one.dtype.kind in "OUSTiub" and one.nunique() > 1
    ]


def _axis(name: str, along: Any) -> Axis:
    kind = along.dtype.kind
    if kind in "OUST":
        return Axis(name, labels=[text(label) for label in np.ravel(np.asarray(along))])
    if kind not in "biufmM":
        return Axis(name)
    if kind in "mM":
        times = np.ravel(np.asarray(along))
        spans = times - times[:1] if kind == "M" else times
        return Axis(name, (spans / np.timedelta64(1, "ms")).tolist(), "ms")
    places = np.ravel(numbers(along)).astype(float).tolist()
    return Axis(name, places, own_unit(along), attributes=_known_attributes(along))


def _axis_of_scale(dimension: Any) -> Axis:
    return _axis_of_dataset(dimension.label, dimension[0]) if dimension else Axis(dimension.label)


def _axis_of_dataset(label: str, scale: Any) -> Axis:
    """netCDF names a dimension by a dataset, which holds its coordinates if it was ever written."""
    axis = _axis(label, scale[...]) if scale.id.get_storage_size() else Axis(label)
    if _holds_letters(scale):
        axis = Axis(label, labels=[text(b"".join(row)) for row in scale[...]])
    return axis._replace(scale=scale.name.rpartition("/")[2], attributes=attributes_of(scale))


def is_pandas(value: Any) -> bool:
    return hasattr(value, "iloc")


def _is_h5py(value: Any) -> bool:
    return hasattr(value, "dims") and hasattr(value, "fillvalue") and hasattr(value, "id")


def _has_named_axes(value: Any) -> bool:
    """As an xarray has, and its Variable."""
    return not is_pandas(value) and isinstance(getattr(value, "dims", None), tuple)


def text(cell: Any) -> str:
    return cell.decode(errors="replace") if isinstance(cell, bytes) else str(cell)
