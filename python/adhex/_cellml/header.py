"""Writes a cell as the C++ header of a plug-in."""

import json
import math
from string import Template

from .cell import Cell, Parameter
from .terms import VOLTAGE, Term, ordered

HEADER = Template("""\
// Made from a CellML file by `adhex models import`. After an edit, use `adhex models build`.
$notes
#include <algorithm>
#include <cmath>

#include "model/numbers/inline_math.hpp"
#include "model/numbers/tabulated.hpp"
#include "model/plugin.hpp"

namespace adhex::model {

/// (exp(z) - 1) / z, by its series where that is nearly 0 / 0.
auto exprel(const auto& argument) {
  const auto z = value_of(argument);
  constexpr double reach = 1.0 / 256;
  auto rest = fma(z, 1.0 / 3628800, 1.0 / 362880);  // (exprel(z) - 1) / z
  for (const double factorial : {40320, 5040, 720, 120, 24, 6, 2})
    rest = fma(rest, z, 1 / factorial);
  auto value = fma(rest, z, 1.0);
  if (!all_below(z * z, reach)) {
    const auto inverse = 1.0 / z;
    const auto plain = (inline_exp(z) - 1.0) * inverse;
    value = where(z * z < reach, value, plain);
    rest = where(z * z < reach, rest, (plain - 1.0) * inverse);
  }
  if constexpr (is_dual<std::remove_cvref_t<decltype(argument)>>) {
    return chain(value, value - rest, argument);
  } else {
    return value;
  }
}

struct VoltageTerms {
  static constexpr Pieces pieces{.lo = -128, .hi = 128, .width = 0.25};

  static auto at(const auto& v) {
$voltage_terms
  }
};

struct Imported {
  static constexpr CellSummary summary{
      $name, "1", $summary, $threshold, 1, $longest_step, RoughGradients::$rough};
  static constexpr std::array<CellState, $state_count> states{{$states}};
  static constexpr std::array<CellParameter, $parameter_count> parameters{{$parameters}};

  static auto step(const auto& state, [[maybe_unused]] const auto& parameter, double dt) {
$step
  }

  /// Twice the most in one cell's action potential, and more with larger parameters.
  static double stiffness([[maybe_unused]] const auto& parameter) {
    return $stiffness * std::max({$growths});
  }
};

ADHEX_CELL_PLUGIN(Imported)

}  // namespace adhex::model
""")

THRESHOLD = -20.0  # mV. In tissue, some atrial cells peak below 0.
CONDITIONS = {"<", "and", "not"}
COSTLY = {"exp", "exprel", "log", "pow"}
FORMS = {
    "pow": "pow({}, {})",
    "exp": "inline_exp({})",
    "exprel": "exprel({})",
    "log": "inline_log({})",
    "sqrt": "sqrt({})",
    "abs": "where({0} < 0.0, -{0}, {0})",
} | {sign: f"{{}} {sign} {{}}" for sign in "+-*/"}


def _literal(value: float) -> str:
    if math.isfinite(value):
        return repr(value)
    return "double{NAN}" if math.isnan(value) else repr(value).replace("inf", "HUGE_VAL")


def _branch(condition: Term, then: str, otherwise: str, names: dict[Term, str]) -> str:
    """Vectors and single numbers have no "and" in common, so branches are nested instead."""
    match condition.operation, condition.parts:
        case "<", [a, b]:
            return f"where({names[a]} < {names[b]}, {then}, {otherwise})"
        case "not", [a]:
            return _branch(a, otherwise, then, names)
        case "and", [a, b]:
            return _branch(a, _branch(b, then, otherwise, names), otherwise, names)
    return then if condition.value else otherwise


def _body(results: list[Term], given: dict[Term, str]) -> list[str]:
    """Statements that return the results as a tuple."""
    names, lines = dict(given), list[str]()
    for term in ordered(results, given.__contains__):
        if term in given or term.operation in CONDITIONS:
            continue
        if not term.parts:
            names[term] = term.name or _literal(term.value)
            continue
        if term.operation == "where":
            formula = _branch(term.parts[0], names[term.parts[1]], names[term.parts[2]], names)
        else:
            formula = FORMS[term.operation].format(*(names[part] for part in term.parts))
        names[term] = f"t{len(lines)}"
        lines.append(f"const auto {names[term]} = {formula};")
    return [*lines, f"return std::tuple{{{', '.join(names[term] for term in results)}}};"]


def _voltage_terms(steps: list[Term]) -> list[Term]:
    """The largest parts that depend on the voltage alone, and cost more than a table does."""

    def is_of_voltage(term: Term) -> bool:
        return term.symbols == VOLTAGE.symbols and term.operation not in CONDITIONS

    return [
        term
        for term in ordered(steps, is_of_voltage)
        if is_of_voltage(term) and any(part.operation in COSTLY for part in ordered([term]))
    ]


def _declared(parameter: Parameter) -> str:
    name, unit, origin = map(json.dumps, (parameter.name, parameter.unit, parameter.origin))
    sign = "not_negative" if parameter.value > 0 else "any_sign"
    return f"\n      {{{name}, {unit}, {parameter.value!r}, {sign}, {origin}}}"


def _indented(lines: list[str]) -> str:
    return "\n".join(f"    {line}" for line in lines)


def header_of(
    cell: Cell, name: str, longest_step: float, stiffness: float, rough: str, notes: list[str]
) -> str:
    steps = cell.next_states()
    tabulated = _voltage_terms(steps)
    places = {name: f"std::get<{i}>(state)" for i, name in enumerate(cell.initial)}
    places |= {name: f"std::get<{i}>(parameter)" for i, name in enumerate(cell.defaults)}
    given = {term: places[term.name] for term in ordered(steps) if term.name in places}
    given |= {term: f"std::get<{i}>(table)" for i, term in enumerate(tabulated)}
    lookup = ["auto table = tabulated<VoltageTerms>(std::get<0>(state));"] if tabulated else []
    growths = [f"{places[p.name]} / {p.value!r}" for p in cell.parameters if p.value]
    return HEADER.substitute(
        notes="\n".join(f"// - {note}" for note in notes),
        name=json.dumps(name),
        summary=json.dumps(f"cells with {len(steps)} states, from a CellML file"),
        threshold=THRESHOLD,
        longest_step=longest_step,
        rough=rough,
        state_count=len(steps),
        states=",".join(f'\n      {{"{name}", {value!r}}}' for name, value in cell.initial.items()),
        parameter_count=len(cell.parameters),
        parameters=",".join(map(_declared, cell.parameters)),
        voltage_terms=_indented(_body(tabulated, {})),
        step=_indented(lookup + _body(steps, given)),
        stiffness=f"{2 * stiffness:.3g}",
        growths=", ".join(["1.0", *growths]),
    )
