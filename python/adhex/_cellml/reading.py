"""Reads a CellML file through Myokit: in ms and mV, and without the model's own stimulus."""

import math
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import myokit
from myokit.lib import guess

from .._errors import BadInputError
from .cell import Cell, Parameter
from .parsing import parse
from .terms import ONE, VOLTAGE, ZERO, Term, affine_slope, make, number, symbol

MOST_INPUTS = 64  # States and parameters together.
MOST_CHOSEN = 12  # Each parameter slows the reverse pass.
TAKEN_NAMES = {"v", "dt", "chi", "cm", "name", "scale", "threshold"}


def _power(base: Term, exponent: Term) -> Term:
    """Products are quicker than pow, and have a slope for a negative base."""
    n = exponent.value
    if exponent.symbols or not (2 * n).is_integer() or abs(n) > 16:
        return make("pow", base, exponent)
    if n < 0:
        return ONE / _power(base, number(-n))
    if n <= 1:
        return {0: ONE, 0.5: make("sqrt", base), 1: base}[n]
    half = max(1, n // 2)
    return _power(base, number(half)) * _power(base, number(n - half))


def _at_least(a: Term, b: Term) -> Term:
    return make("not", make("<", a, b))


def _equal(a: Term, b: Term) -> Term:
    return make("and", _at_least(a, b), _at_least(b, a))


# By the names of Myokit's classes.
BUILDERS: dict[str, Callable[..., Term]] = {
    "Plus": lambda a, b: a + b,
    "Minus": lambda a, b: a - b,
    "Multiply": lambda a, b: a * b,
    "Divide": lambda a, b: a * (ONE / b) if a.symbols and not b.symbols else a / b,
    "PrefixPlus": lambda a: a,
    "PrefixMinus": lambda a: a * -1,
    "Power": _power,
    "Sqrt": lambda a: make("sqrt", a),
    "Exp": lambda a: make("exp", a),
    "Log": lambda a, base=math.e: make("log", a) / make("log", base),
    "Log10": lambda a: make("log", a) / math.log(10),
    "Abs": lambda a: make("abs", a),
    "Less": lambda a, b: make("<", a, b),
    "More": lambda a, b: make("<", b, a),
    "LessEqual": lambda a, b: _at_least(b, a),
    "MoreEqual": _at_least,
    "Equal": _equal,
    "NotEqual": lambda a, b: make("not", _equal(a, b)),
    "Not": lambda a: make("not", a),
    "And": lambda a, b: make("and", a, b),
    "Or": lambda a, b: make("not", make("and", make("not", a), make("not", b))),
}


def _piecewise(parts: list[Any], term_of: Callable[[Any], Term]) -> Term:
    """A branch that a constant turns off is not read: it may be a clamp's protocol in time."""
    first = term_of(parts[0])
    if len(parts) == 1:
        return first
    if first.symbols:
        return make("where", first, term_of(parts[1]), _piecewise(parts[2:], term_of))
    return term_of(parts[1]) if first.value else _piecewise(parts[2:], term_of)


def _term_of(expression: Any, owner: Any, known: dict[Any, Term]) -> Term:
    """`known` has the terms of Myokit's names and derivatives, and gains those that are met."""
    if isinstance(expression, myokit.LhsExpression):
        variable = expression.var()
        if expression not in known:
            if variable.binding() == "time":
                raise BadInputError(f"{owner} depends on the time, as only the stimulus may")
            known[expression] = _term_of(variable.rhs(), variable, known)
        return known[expression]
    if isinstance(expression, myokit.If | myokit.Piecewise):
        return _piecewise(list(expression), lambda part: _term_of(part, owner, known))
    parts = [_term_of(part, owner, known) for part in expression]
    kind = type(expression).__name__
    if kind in BUILDERS:
        return BUILDERS[kind](*parts)
    if any(part.symbols for part in parts):
        raise BadInputError(f"{owner} uses {kind.lower()}, which a cell's step may not")
    return number(expression.eval())


def _voltage_of(model: Any) -> Any:
    """The currents may read the state through another variable, such as a clamp that is off."""
    states = {state.qname(): state for state in model.states()}
    if (read := guess.membrane_potential(model)) is not None:
        known = {myokit.Name(state): symbol(name) for name, state in states.items()}
        if name := _term_of(myokit.Name(read), read, known).name:
            return states[name]
    for state in states.values():  # Myokit passes over one whose unit is not a voltage's.
        if state.name() in ("V", "v", "Vm") and state.initial_value(as_float=True) < 0:
            return state
    raise BadInputError("none of its states is the membrane's voltage")


def _stimulus_of(model: Any) -> Any:
    """Myokit guesses any current that depends on the time alone, such as a pump that starts up.
    It passes over a stimulus whose unit is not a current's."""

    def is_named(variable: Any) -> bool:
        is_tagged = variable.meta.get("oxmeta") == "membrane_stimulus_current"
        return is_tagged or bool(re.fullmatch("(?i)i_?st|.*stim.*", variable.name()))

    def is_pulse(variable: Any) -> bool:
        own = list(variable.rhs().walk((myokit.If, myokit.Piecewise)))
        return bool(own or any(map(is_pulse, variable.refs_to())))

    guessed = guess.stimulus_current(model)
    if guessed is not None and (is_named(guessed) or is_pulse(guessed)):
        return guessed
    return next((v for v in model.variables() if re.fullmatch("(?i)i_?stim", v.name())), None)


def _factor_to(unit: str, variable: Any, role: str, own: Any = None) -> float:
    own = variable.unit(myokit.UNIT_STRICT) if own is None else own
    try:
        return float(myokit.Unit.conversion_factor(own, unit))
    except myokit.IncompatibleUnitError:
        raise BadInputError(
            f"its {role} {variable} has the unit {own}, which can't be converted to {unit}"
        ) from None


def _short_names(variables: list[Any], taken: set[str]) -> list[str]:
    """In small letters. A name that is not unique has its component's before it."""
    plain, names = [variable.name().lower() for variable in variables], list[str]()
    for variable, own in zip(variables, plain, strict=True):
        is_free = plain.count(own) == 1 and own not in taken
        name = own if is_free else variable.qname().lower().replace(".", "_")
        while name in names or name in taken:
            name += "_"
        names.append(name)
    return names


class CellFile:
    def __init__(self, path: Path) -> None:
        self._file = parse(path)
        self._model = self._file.model
        voltage = _voltage_of(self._model)
        self._states = [voltage, *(s for s in self._model.states() if s is not voltage)]
        if len(self._states) > MOST_INPUTS:
            raise BadInputError(
                f"its {len(self._states)} states are past the limit of {MOST_INPUTS}"
            )
        self._names = ["v", *_short_names(self._states[1:], TAKEN_NAMES)]
        self._to_mv = _factor_to("mV", voltage, "voltage")
        self._to_ms = [
            _factor_to(
                "ms", self._model.time(), "time", self._file.time_units.get(s.parent().name())
            )
            for s in self._states
        ]
        self._stimulus = _stimulus_of(self._model)
        if (start := voltage.initial_value(as_float=True) * self._to_mv) >= -10:
            raise BadInputError(f"its voltage {voltage} starts at {start:g} mV, far above any rest")

    def notes(self) -> list[str]:
        found = [f"the voltage is {self._states[0]}"]
        if self._to_mv != 1 or {*self._to_ms} != {1}:
            found.append("the voltage and the time were converted to mV and ms")
        if self._stimulus is not None:
            found.append(f"its own stimulus, {self._stimulus}, was set to 0")
        return found

    def cell(self, wanted: list[str]) -> Cell:
        """Other constants than `wanted` are folded in. With none, the conductances are chosen."""
        room = MOST_INPUTS - len(self._states)
        kept = list(dict.fromkeys(map(self._constant_called, wanted)))
        if len(kept) > room:
            raise BadInputError(f"its {len(self._states)} states leave room for {room} parameters")
        for constant in kept:
            if state := self._started_by(constant):
                raise BadInputError(
                    f"--parameter {constant.name()} sets the initial value of {state}, which a "
                    "parameter can't move. Write a number for that value in the file, and give "
                    "others in a beat's `initial`"
                )
        return self._with_parameters(kept or self._conductances()[: min(room, MOST_CHOSEN)])

    def _started_by(self, constant: Any) -> str | None:
        """A state whose initial value depends on it."""
        known = {myokit.Name(constant): symbol(constant.name())}
        moved = (s for s in self._states if _term_of(s.initial_value(), s, known).symbols)
        return next(map(str, moved), None)

    def _constants(self) -> list[Any]:
        return [v for v in self._model.variables(const=True, deep=True) if v is not self._stimulus]

    def _constant_called(self, name: str) -> Any:
        found = [v for v in self._constants() if name in (v.name(), v.qname())]
        # Notes and jobs write it in small letters.
        found = found or [
            v
            for v in self._constants()
            if name in (v.name().lower(), v.qname().lower().replace(".", "_"))
        ]
        if len(found) > 1:
            raise BadInputError(f"--parameter {name} may be {' or '.join(map(str, found))}")
        if not found:
            raise BadInputError(f"--parameter {name} is none of its constants")
        return found[0]

    def _conductances(self) -> list[Any]:
        """Constants that are named or tagged as such, and that scale a part of the current."""

        def is_tagged(variable: Any) -> bool:
            return str(variable.meta.get("oxmeta")).endswith("_conductance")

        def scales_a_tagged(variable: Any) -> bool:
            return is_tagged(variable) or any(map(is_tagged, variable.refs_by()))

        named = [
            v
            for v in self._constants()
            if v.is_literal()
            and v.eval() > 0
            and (is_tagged(v) or re.match(r"G|g_|g[A-Z]|P_?Ca", v.name()))
            and not self._started_by(v)
        ]
        named.sort(key=lambda v: (not scales_a_tagged(v), v.qname()))
        cell = self._with_parameters(named)
        slopes = [affine_slope(cell.rates[0], symbol(p.name)) for p in cell.parameters]
        return [v for v, slope in zip(named, slopes, strict=True) if slope not in (None, ZERO)]

    def _with_parameters(self, kept: list[Any]) -> Cell:
        names = _short_names(kept, {*TAKEN_NAMES, *self._names})
        known = {
            myokit.Name(variable): symbol(name)
            for variable, name in zip(self._states + kept, self._names + names, strict=True)
        }
        known[myokit.Name(self._states[0])] = VOLTAGE * (1 / self._to_mv)
        if self._stimulus is not None:
            known[myokit.Name(self._stimulus)] = ZERO
        timed = zip(self._states, self._to_ms, strict=True)
        rates = [_term_of(state.lhs(), state, known) * (1 / to_ms) for state, to_ms in timed]
        used = {name.var().qname() for name in known if name.var() is not self._stimulus}
        if unvalued := [name for name in self._file.unvalued if name in used]:
            raise BadInputError(
                f"its variable {unvalued[0]} has no value; give it an initial_value"
            )
        initial = [float(state.initial_value(as_float=True)) for state in self._states]
        rates[0] *= self._to_mv
        initial[0] *= self._to_mv
        parameters = [
            Parameter(name, str(v.unit() or "1").strip("[]"), float(v.eval()), v.qname())
            for v, name in zip(kept, names, strict=True)
        ]
        return Cell(dict(zip(self._names, initial, strict=True)), rates, parameters)
