"""Sigmoids and branches. One that flips within a time step is a jump to the scheme."""

from collections.abc import Iterator
from functools import cache
from typing import Any, NamedTuple

import numpy as np

from .quotients import VOLTAGES, factors_of
from .terms import VOLTAGE, Term, evaluated, line_in, make, ordered, rewritten, with_value

FLIPPING = 4.0  # The |z| within which a sigmoid is 2% to 98% open, and a branch is blended.


class Sigmoid(NamedTuple):
    """The denominator a + b * power, where a and b have one sign."""

    power: Term
    a: Term
    b: Term

    @property
    def middle(self) -> Term:
        """The power's argument, where it is half open."""
        return make("log", self.a / self.b)


Switch = Sigmoid | Term  # Or a comparison, in a branch's condition.


def _is_positive(term: Term) -> bool:
    """At every voltage. One that depends on anything else may not be."""
    if not term.symbols <= VOLTAGE.symbols:
        return False
    return bool(np.all(evaluated([term], {VOLTAGE.name: VOLTAGES})[term] > 0))


def _sigmoids_in(below: Term) -> Iterator[Sigmoid]:
    def is_power(term: Term) -> bool:
        return term.operation == "exp"

    for power in filter(is_power, ordered([below], is_power)):
        if (line := line_in(below, power)) and _is_positive(line[0] * line[1]):
            yield Sigmoid(power, *line)


def _comparisons_in(term: Term) -> list[Term]:
    """Of a branch. One on the voltage alone has been joined already."""

    def is_comparison(part: Term) -> bool:
        return part.operation == "<"

    if term.operation != "where" or term.parts[0].symbols == VOLTAGE.symbols:
        return []
    return list(filter(is_comparison, ordered(term.parts[:1], is_comparison)))


def without_overflows(rates: list[Term]) -> list[Term]:
    """Splits (c + d exp(z)) / (a + b exp(z)), such as a tanh, so that only denominators grow."""

    def mend(term: Term) -> Term:
        sigmoids = _sigmoids_in(term.parts[1]) if term.operation == "/" else ()
        switch = next((one for one in sigmoids if one.a.value * one.b.value > 0), None)
        if not (switch and (above := line_in(term.parts[0], switch.power))):
            return term
        inverse = make("exp", switch.power.parts[0] * -1)
        return above[0] / term.parts[1] + above[1] / (switch.a * inverse + switch.b)

    return rewritten(rates, mend)


def _stride(z: Any, flips: Any) -> float:
    return float(np.abs(np.diff(z))[flips].max(initial=0))


def sigmoid_strides(rates: list[Term], path: dict[str, Any]) -> dict[Switch, float]:
    """How far each one's argument moves at most between two places of a path, as it flips."""
    quotients = [term for term in ordered(rates) if term.operation == "/"]
    found: dict[Switch, float] = {}
    for below in dict.fromkeys(one for term in quotients for one, _ in factors_of(term.parts[1])):
        options = []
        for sigmoid in _sigmoids_in(below):
            values = evaluated([sigmoid.power, sigmoid.middle], path)
            own = np.broadcast_to(values[sigmoid.power.parts[0]], path["v"].shape)
            z = own - values[sigmoid.middle]
            if np.isfinite(z).all():
                flips = np.diff(z.clip(-FLIPPING, FLIPPING)) != 0
                options.append((_stride(own, flips), sigmoid, _stride(z, flips)))
        if options:  # Of a sum of powers, the steepest is the one that flips it.
            _, sigmoid, stride = max(options, key=lambda option: option[0])
            found[sigmoid] = stride
    return found


def branch_strides(rates: list[Term], path: dict[str, Any]) -> dict[Switch, float]:
    """The same for the gap between the sides of each comparison that changes on the path."""
    values = evaluated(rates, path)
    found: dict[Switch, float] = {}
    for comparison in (one for term in ordered(rates) for one in _comparisons_in(term)):
        low, high = comparison.parts
        gap = np.atleast_1d(values[high] - values[low])
        if stride := _stride(gap, np.diff(gap > 0)):
            found[comparison] = stride
    return found


def _blend(z: Term, then: Term, otherwise: Term) -> Term:
    """Beyond FLIPPING it is exactly one side, where the other need not even be finite."""
    x = z * (1 / FLIPPING)
    share = x * ((x * x * 3 - 10) * (x * x) + 15) * (1 / 16) + 0.5
    between = otherwise + share * (then - otherwise)
    return make("where", make("<", 1, x), then, make("where", make("<", x, -1), otherwise, between))


def widened(rates: list[Term], widths: dict[Switch, float]) -> list[Term]:
    """Each of these switches gets its argument divided by its width, about its middle."""
    sigmoids = {one.power: one for one in widths if isinstance(one, Sigmoid)}

    @cache
    def wide(term: Term) -> Term:
        if sigmoid := sigmoids.get(term):
            z = wide(term.parts[0]) - sigmoid.middle
            return make("exp", z * (1 / widths[sigmoid]) + sigmoid.middle)
        if comparison := next((one for one in _comparisons_in(term) if one in widths), None):
            low, high = map(wide, comparison.parts)
            then, otherwise = (
                wide(make("where", with_value(term.parts[0], comparison, holds), *term.parts[1:]))
                for holds in (True, False)
            )
            return _blend((high - low) * (1 / widths[comparison]), then, otherwise)
        return make(term.operation, *map(wide, term.parts)) if term.parts else term

    return list(map(wide, rates))
