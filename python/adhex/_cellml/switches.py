"""Switches such as 1 / (1 + exp(z)). One that flips within a time step is a jump to the scheme."""

import math
from typing import Any, NamedTuple

import numpy as np

from .quotients import factors_of
from .terms import Term, evaluated, line_in, make, ordered, replaced, rewritten

FLIPPING = 4.0  # The |z| within which a switch is 2% to 98% open.


class Switch(NamedTuple):
    """The denominator a + b * power, where a and b have one sign."""

    power: Term
    a: Term
    b: Term

    @property
    def middle(self) -> float:
        """The power's argument, where it is half open."""
        return math.log(self.a.value / self.b.value)


def _switch_of(below: Term) -> Switch | None:
    def is_power(term: Term) -> bool:
        return term.operation == "exp"

    powers = list(filter(is_power, ordered([below], is_power)))
    line = line_in(below, powers[0]) if len(powers) == 1 else None
    return Switch(powers[0], *line) if line and line[0].value * line[1].value > 0 else None


def without_overflows(rates: list[Term]) -> list[Term]:
    """Splits (c + d exp(z)) / (a + b exp(z)), such as a tanh, so that only denominators grow."""

    def mend(term: Term) -> Term:
        switch = _switch_of(term.parts[1]) if term.operation == "/" else None
        if not (switch and (above := line_in(term.parts[0], switch.power))):
            return term
        inverse = make("exp", switch.power.parts[0] * -1)
        return above[0] / term.parts[1] + above[1] / (switch.a * inverse + switch.b)

    return rewritten(rates, mend)


def strides(rates: list[Term], path: dict[str, Any]) -> dict[Switch, float]:
    """How far each switch's argument moves at most between two places of a path, as it flips."""
    quotients = [term for term in ordered(rates) if term.operation == "/"]
    below = {factor for term in quotients for factor, _ in factors_of(term.parts[1])}
    switches = [switch for factor in below if (switch := _switch_of(factor))]
    values, found = evaluated([switch.power for switch in switches], path), {}
    for switch in switches:
        z = np.atleast_1d(values[switch.power.parts[0]]) - switch.middle
        flips = np.diff(z.clip(-FLIPPING, FLIPPING)) != 0
        found[switch] = float(np.abs(np.diff(z))[flips].max(initial=0))
    return found


def widened(rates: list[Term], widths: dict[Switch, float]) -> list[Term]:
    """Each of these switches becomes so many times as wide, about its middle."""
    # A switch's argument may hold an older switch, so the youngest goes first.
    for switch in sorted(widths, key=lambda one: (-one.power.age, one.middle)):
        z = (switch.power.parts[0] - switch.middle) * (1 / widths[switch]) + switch.middle
        rates = replaced(rates, switch.power, make("exp", z))
    return rates
