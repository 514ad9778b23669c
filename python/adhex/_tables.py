"""The columns of a DataFrame, a structured array or another table in memory."""

from typing import Any

import numpy as np

from . import _core
from ._errors import BadInputError
from ._metadata import (
    Axis,
    attributes_of,
    axis_of_index,
    is_pandas,
    numbers,
    own_unit,
    skips_rows,
    text,
)

Column = tuple[str, list[float] | list[str]]


def columns_of(value: Any) -> list[Column]:
    """None for what is no table. Only a table of points has its index among its columns."""
    if hasattr(value, "coords"):  # An xarray's attribute "columns" makes it no table.
        return []
    if not is_pandas(value):
        names = getattr(getattr(value, "dtype", None), "names", None) or getattr(
            value, "column_names", getattr(value, "columns", ())
        )
        return [_column(name, value[name], _stated_unit(value[name])) for name in names]
    if value.ndim == 1:
        return []
    unit, own = _stated_unit(value), [_column(*column) for column in value.items()]
    points = _with_index(value.index, own)
    if (unit or len(points) > len(own)) and _core.is_table_of_points(points):
        return [(_core.with_tables_unit(heading, unit), cells) for heading, cells in points]
    return [_column(name, cells, unit) for name, cells in value.items()] if unit else own


def _with_index(index: Any, own: list[Column]) -> list[Column]:
    """Unnamed numbers come last, since the first column may tag the rows."""
    if not any(index.names) and index.dtype.kind not in "OUST":
        is_plain = index.dtype.kind not in "iu" or np.array_equal(index, range(len(index)))
        return own if is_plain else [*own, _column("", index)]
    levels = [_column(name or "", index.get_level_values(i)) for i, name in enumerate(index.names)]
    headings = {heading for heading, _ in own if heading}
    return [*(level for level in levels if level[0] not in headings), *own]


def is_matrix(columns: list[Column]) -> bool:
    has_text = any(cells and isinstance(cells[0], str) for _, cells in columns)
    return not has_text and not _core.is_table_of_points(columns)


def axes_of_frame(frame: Any, columns: list[Column]) -> list[Axis]:
    """Of a DataFrame that is a matrix, if its edges say more than a table's headings do."""
    down, across = axis_of_index(frame.index), axis_of_index(frame.columns)
    if len(frame) > len(columns) and _may_be_clock(frame.index):
        headings = Axis(across.name, labels=[heading for heading, _ in columns])
        if _core.axis_meaning(across.name) in {"", "ids"}:
            return [_as_clock(down), headings]
    if len(frame) < len(columns) and _may_be_clock(frame.columns):
        across = _as_clock(across)
    numbered = frame.index.dtype.kind in "iu" and list(down.coordinates) != [*range(len(frame))]
    says_more = down.name or down.labels or across.name or frame.columns.nlevels > 1
    if not (says_more or (numbered and len(frame) < len(columns))):
        return []
    has_units = any(heading != str(name) for (heading, _), name in zip(columns, frame, strict=True))
    meanings = _core.axis_meaning(down.name), _core.axis_meaning(across.name)
    if down.name and not meanings[0] and not set(np.diff(down.coordinates)) <= {1}:
        raise BadInputError(
            f'its index "{down.name}" may place or order its rows; name it "time", "x", "y" or '
            '"id", or drop it'
        )
    is_clock = meanings[1] == "time" or across.name == "index"
    rows_are_receivers = (
        down.labels
        or meanings[0] == "ids"
        or (numbered and not down.name and len(frame) < len(columns))
    )
    if "place" in meanings or is_clock or (rows_are_receivers and not has_units):
        return [down, across]
    return [down, Axis(across.name, labels=[heading for heading, _ in columns])]


def axes_of_table(columns: list[Column]) -> list[Axis]:
    return [Axis(""), Axis("", labels=[heading for heading, _ in columns])]


def _may_be_clock(index: Any) -> bool:
    return (index.name is None and index.dtype.kind == "f") or skips_rows(index)


def _as_clock(axis: Axis) -> Axis:
    """One that starts at 0 may be in any unit. One with gaps is refused if it is a recording's."""
    is_late = axis.coordinates[0] != 0 and len({*np.diff(axis.coordinates).round(9)}) == 1
    return axis._replace(name="time" if is_late else "index")


def _stated_unit(table: Any) -> str:
    attributes = attributes_of(table)
    units = {key: found[2] for key, found in attributes.items() if key.lower() in {"unit", "units"}}
    if others := sorted({*attributes} - {*units, "NAME", "spacing_mm", "origin_mm"}):
        raise BadInputError(f"a table's attributes can give only its unit, not {others}")
    return next(iter(units.values()), "")


def _column(name: Any, cells: Any, unit: str = "") -> Column:
    name = " ".join(map(str, name)).strip() if isinstance(name, tuple) else name
    unit = own_unit(cells) or unit
    if not own_unit(cells) and np.asarray(cells).dtype.kind not in "biuf":
        return str(name), ["" if _is_blank(cell) else text(cell) for cell in np.asarray(cells)]
    values = numbers(cells).astype(float)
    if values.ndim != 1:
        raise BadInputError(f"the column {name} must have one number in each row")
    return f"{name} ({unit})" if unit else str(name), values.tolist()


def _is_blank(cell: Any) -> bool:
    return cell is None or str(cell) in {"<NA>", "NaT", "nan"}
