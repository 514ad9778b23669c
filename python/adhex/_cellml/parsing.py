"""Myokit's model of a CellML file, with what the file says and that model does not keep."""

import warnings
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import myokit
from myokit.formats import cellml
from myokit.formats.cellml import v1, v2

from .._errors import BadInputError

_UNCONVERTED = "Unable to determine unit conversion factor"  # Myokit then takes a factor of 1.


@dataclass(frozen=True)
class ParsedFile:
    model: Any
    time_units: dict[str, Any]
    """Of each component that has the time. Its rates are per that unit."""
    unvalued: list[str]
    """The variables to which the file gives no value, and Myokit 0."""


def parse(path: Path) -> ParsedFile:
    try:
        is_v2 = ElementTree.parse(path).getroot().tag.startswith(f"{{{cellml.NS_CELLML_2_0}}}")
        with warnings.catch_warnings(record=True, action="always") as said:
            file = (v2 if is_v2 else v1).parse_file(str(path))
            model = file.myokit_model()
        model.validate()
    except (myokit.MyokitError, ElementTree.ParseError, OSError) as error:
        raise BadInputError(f"Myokit can't read it as CellML: {error}") from None
    for message in (str(one.message) for one in said or []):
        if message.startswith(_UNCONVERTED):
            raise BadInputError(f"it connects variables whose units don't convert: {message}")
    time = file.variable_of_integration() if is_v2 else file.free_variable()

    def is_time(one: Any) -> bool:
        return bool(
            time in [one, *one.connected_variables()] if is_v2 else time is one.value_source()
        )

    def lacks_value(one: Any) -> bool:
        source = one if is_v2 else one.value_source()
        return source.initial_value() is None and (source.is_state() or source.rhs() is None)

    variables = [one for component in file for one in component]
    return ParsedFile(
        model,
        {one.component().name(): one.units().myokit_unit() for one in variables if is_time(one)},
        [
            f"{one.component().name()}.{one.name()}"
            for one in variables
            if not is_time(one) and lacks_value(one)
        ],
    )
