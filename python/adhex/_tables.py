"""The columns of a DataFrame, a structured array or another table in memory."""

from typing import Any

import numpy as np

from . import _core
from ._errors import BadInputError
from ._metadata import Axis, attributes_of, axis_of_index, is_pandas, numbers, own_unit, text

Column = tuple[str, list[float] | list[str]]


def columns_of(value: Any) -> list[Column]:
    """None for what is no table. Only a table of points has its index among its columns."""
    if not is_pandas(value):
        names = getattr(getattr(value, "dtype", None), "names", None) or getattr(
            value, "column_names", getattr(value, "columns", ())
        )
        return [_column(name, value[name]) for name in names]
    if value.ndim == 1:
        return []
    own = [_column(*column) for column in value.items()]
    if any(value.index.names):
        with_index = [_column(*column) for column in value.reset_index().items()]
    elif value.index.nlevels == 1 and value.index.dtype.kind in "OUST":
        with_index = [_column("", value.index), *own]
    else:
        return own
    return with_index if _core.is_table_of_points(with_index) else own


def is_matrix(columns: list[Column]) -> bool:
    has_text = any(cells and isinstance(cells[0], str) for _, cells in columns)
    return not has_text and not _core.is_table_of_points(columns)


def axes_of_frame(frame: Any, columns: list[Column]) -> list[Axis]:
    """Of a DataFrame that is a matrix, if its edges say more than a table's headings do."""
    down, across = axis_of_index(frame.index), axis_of_index(frame.columns)
    if not down.name and frame.index.dtype.kind == "f" and len(frame) > len(columns):
        down = down._replace(name="time")
    if not across.name and frame.columns.dtype.kind == "f" and len(frame) < len(columns):
        across = across._replace(name="time")
    numbered = frame.index.dtype.kind in "iu" and list(down.coordinates) != [*range(len(frame))]
    if not (down.name or down.labels or across.name or (numbered and len(frame) < len(columns))):
        return []
    has_units = any(heading != str(name) for (heading, _), name in zip(columns, frame, strict=True))
    meanings = _core.axis_meaning(down.name), _core.axis_meaning(across.name)
    if down.name and not meanings[0] and not set(np.diff(down.coordinates)) <= {1}:
        raise BadInputError(
            f'its index "{down.name}" may place or order its rows; name it "time", "x", "y" or '
            '"id", or drop it'
        )
    rows_are_receivers = (
        down.labels
        or meanings[0] == "ids"
        or (numbered and not down.name and len(frame) < len(columns))
    )
    if "place" in meanings or meanings[1] == "time" or (rows_are_receivers and not has_units):
        return [down, across]
    return [down, Axis(across.name, labels=[heading for heading, _ in columns])]


def _column(name: Any, cells: Any) -> Column:
    name = " ".join(map(str, name)).strip() if isinstance(name, tuple) else name
    attributes = attributes_of(cells)
    units = [found[2] for key, found in attributes.items() if key.lower() in {"unit", "units"}]
    if len(units) < len(attributes):
        raise BadInputError(f"a table's attributes can give only its unit, not {[*attributes]}")
    unit = own_unit(cells) or next(iter(units), "")
    if not own_unit(cells) and np.asarray(cells).dtype.kind not in "biuf":
        return str(name), ["" if _is_blank(cell) else text(cell) for cell in np.asarray(cells)]
    values = numbers(cells).astype(float)
    if values.ndim != 1:
        raise BadInputError(f"the column {name} must have one number in each row")
    return f"{name} ({unit})" if unit else str(name), values.tolist()


def _is_blank(cell: Any) -> bool:
    return cell is None or str(cell) in {"<NA>", "NaT", "nan"}
