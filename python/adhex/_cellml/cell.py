"""A cell model in ms and mV, and its time step."""

from dataclasses import dataclass

from .terms import DT, ZERO, Term, affine_slope, make, symbol, with_value


@dataclass
class Parameter:
    name: str
    unit: str
    value: float
    origin: str  # Its name in the file.


@dataclass
class Cell:
    initial: dict[str, float]  # Of each state. The voltage is first.
    rates: list[Term]  # In the same order.
    parameters: list[Parameter]

    @property
    def defaults(self) -> dict[str, float]:
        return {parameter.name: parameter.value for parameter in self.parameters}

    def gates(self) -> dict[Term, Term]:
        """The states that relax towards a limit, each with its rate's slope.

        Two states that feed each other, as in a Markov chain or a buffer, are no gates. Only equal
        steps of both conserve their sum.
        """
        rates = dict(list(zip(map(symbol, self.initial), self.rates, strict=True))[1:])

        def feeds(source: Term, target: Term) -> bool:
            return source is not target and affine_slope(rates[target], source) not in (None, ZERO)

        return {
            state: slope
            for state, rate in rates.items()
            if (slope := affine_slope(rate, state))
            and slope is not ZERO
            and not any(feeds(state, other) and feeds(other, state) for other in rates)
        }

    def next_states(self) -> list[Term]:
        """Gates take Rush-Larsen steps, in a form that suits a slope of 0. Others take Euler's."""
        gates, steps = self.gates(), []
        for state, rate in zip(map(symbol, self.initial), self.rates, strict=True):
            if slope := gates.get(state):
                change = (with_value(rate, state, 0) + slope * state) * make("exprel", DT * slope)
                steps.append(state + DT * change)
            else:
                steps.append(state + DT * rate)
        return steps
