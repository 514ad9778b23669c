"""Formulas as a graph in which equal parts are one object, and constants are folded."""

import operator
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import cache
from itertools import count
from typing import Any

import numpy as np


def _exprel(z: Any) -> Any:
    return np.where(z == 0, 1.0, np.expm1(z) / z)


# What each operation does to NumPy's numbers. "exprel" is (exp(z) - 1) / z.
OPERATIONS: dict[str, Callable[..., Any]] = {
    "+": operator.add,
    "-": operator.sub,
    "*": operator.mul,
    "/": np.divide,
    "pow": np.power,
    "exp": np.exp,
    "exprel": _exprel,
    "log": np.log,
    "sqrt": np.sqrt,
    "abs": np.abs,
    "<": np.less,
    "and": np.logical_and,
    "not": np.logical_not,
    "where": np.where,
}


@dataclass(frozen=True, eq=False, repr=False)
class Term:
    operation: str  # Or "number", or "symbol".
    parts: tuple["Term", ...] = ()
    value: float = 0.0
    name: str = ""
    symbols: frozenset[str] = frozenset()  # All that it depends on.
    age: int = field(default_factory=count().__next__)  # A term is made after its parts.

    def __add__(self, other: "Term | float") -> "Term":
        return make("+", self, other)

    def __sub__(self, other: "Term | float") -> "Term":
        return make("-", self, other)

    def __mul__(self, other: "Term | float") -> "Term":
        return make("*", self, other)

    def __truediv__(self, other: "Term | float") -> "Term":
        return make("/", self, other)


@cache
def _unique(operation: str, parts: tuple[Term, ...], value: float, name: str) -> Term:
    symbols = frozenset([name] if name else []).union(*(part.symbols for part in parts))
    return Term(operation, parts, value, name, symbols)


def number(value: float) -> Term:
    return _unique("number", (), float(value), "")


def symbol(name: str) -> Term:
    return _unique("symbol", (), 0.0, name)


ZERO, ONE = number(0), number(1)
VOLTAGE, DT = symbol("v"), symbol("dt")


def make(operation: str, *given: Term | float) -> Term:
    parts = tuple(part if isinstance(part, Term) else number(part) for part in given)
    if not any(part.symbols for part in parts):
        with np.errstate(all="ignore"):
            return number(OPERATIONS[operation](*(part.value for part in parts)))
    return _simpler(operation, *parts) or _unique(operation, parts, 0.0, "")


def _simpler(operation: str, first: Term, *rest: Term) -> Term | None:
    last = rest[-1] if rest else None
    if operation == "where" and (not first.symbols or rest[0] is last):
        return rest[0] if first.value else last
    if (operation == "*" and ZERO in (first, last)) or (operation == "/" and first is ZERO):
        return ZERO
    neutral = {"+": ZERO, "-": ZERO, "*": ONE, "/": ONE}.get(operation)
    if neutral and last is neutral:
        return first
    return last if first is neutral and operation in "+*" else None


def ordered(roots: Iterable[Term], is_leaf: Callable[[Term], bool] | None = None) -> list[Term]:
    """The roots and all their parts, each before the terms that use it."""
    found, waiting = set[Term](), list(roots)
    while waiting:
        if (term := waiting.pop()) not in found:
            found.add(term)
            waiting += () if is_leaf and is_leaf(term) else term.parts
    return sorted(found, key=lambda term: term.age)


def rewritten(roots: list[Term], rule: Callable[[Term], Term]) -> list[Term]:
    """Applies the rule to each term, after its parts."""
    new: dict[Term, Term] = {}
    for term in ordered(roots):
        parts = [new[part] for part in term.parts]
        new[term] = rule(make(term.operation, *parts) if parts else term)
    return [new[root] for root in roots]


def replaced(roots: list[Term], old: Term, new: Term) -> list[Term]:
    return rewritten(roots, lambda term: new if term is old else term)


def with_value(root: Term, unknown: Term, value: float) -> Term:
    return replaced([root], unknown, number(value))[0]


def evaluated(roots: Iterable[Term], symbols: Mapping[str, Any]) -> dict[Term, Any]:
    """The values of the roots and all their parts. The symbols' values may be arrays."""
    values: dict[Term, Any] = {}
    with np.errstate(all="ignore"):
        for term in ordered(roots):
            if term.parts:
                values[term] = OPERATIONS[term.operation](*(values[part] for part in term.parts))
            else:
                values[term] = symbols[term.name] if term.name else term.value
    return values


@cache
def affine_slope(term: Term, unknown: Term) -> Term | None:
    """The b of a + b * unknown. None if the term does not have that form."""
    if term is unknown or unknown.name not in term.symbols:
        return ONE if term is unknown else ZERO
    slopes = [affine_slope(part, unknown) for part in term.parts]
    known = [slope for slope in slopes if slope]
    varies = [unknown.name in part.symbols for part in term.parts]
    match term.operation if len(known) == len(slopes) else "", varies:
        case "+" | "-", _:
            return make(term.operation, *known)
        case "*" | "/", [True, False]:
            return make(term.operation, known[0], term.parts[1])
        case "*", [False, True]:
            return term.parts[0] * known[1]
        case "where", [False, *_]:
            return make("where", term.parts[0], *known[1:])
    return None


def line_in(term: Term, part: Term) -> tuple[Term, Term] | None:
    """The a and b of a + b * part. None if the term does not have that form, or if b is 0."""
    unknown = symbol("the part")
    term = replaced([term], part, unknown)[0]
    slope = affine_slope(term, unknown)
    return (with_value(term, unknown, 0), slope) if slope and slope is not ZERO else None
