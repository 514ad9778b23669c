// A cell model is a struct with named states and parameters and one function, its time step:
//
//   struct Decay {
//     static constexpr CellSummary summary{"decay", "1", "Linear decay", /*threshold=*/0.5};
//     static constexpr std::array states{CellState{"v", 0.0}};
//     static constexpr std::array parameters{CellParameter{"tau", "ms", 5, positive, "lifetime"}};
//
//     static auto step(const auto& state, const auto& parameter, double dt) {
//       const auto& [v] = state;
//       const auto& [tau] = parameter;
//       return std::tuple{v - dt / tau * v};
//     }
//     static double stiffness(const auto& parameter) { return 1 / std::get<0>(parameter); }
//   };
//
// The first state is the voltage, which diffuses and is stimulated. step() is instantiated for
// doubles, vectors and duals, each number with a type of its own, so it declares them `auto`.
// stiffness() bounds how fast the voltage decays by itself, in 1/ms, for the stability limit.
//
// A built-in model with one smooth switch may add switch_range(parameter), and a step() that takes
// the switch's value as a fourth argument. That value must be exactly 0 at voltages below the
// range, and 1 above it. Plug-ins should not: model/claims can't check it, and a mistake gives
// wrong results.
//
// Tissue far from a front is left out only if the model adds band(parameter, threshold): a CellBand
// for the values at which it has been shown to give a dense run's results, and nothing for others.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <tuple>
#include <utility>

#include "model/numbers/dual.hpp"
#include "model/numbers/unroll.hpp"
#include "model/sign.hpp"

namespace adhex::model {

/// Those that a jump in a model's rates is known to put off their secants: see jumps.hpp. `late`
/// are all but those of activation times in tissue that starts at rest.
enum class RoughGradients : std::uint8_t { none, late, all };

struct CellSummary {
  std::string_view name;
  std::string_view version;  ///< Change it with the arithmetic.
  std::string_view summary;
  double threshold;     ///< The voltage that counts as activation, unless a job gives another.
  int round_steps = 4;  ///< The k that suits it: less for a costly step, which ghosts repeat.
  /// ms. A job with no dt gets no longer one: a stable step can be too long to follow the upstroke.
  double longest_step = 0.1;
  RoughGradients rough_gradients = RoughGradients::none;  ///< A job that wants them is doubted.
};

struct CellState {
  std::string_view name;
  double initial;
};

struct CellParameter {
  std::string_view name;
  std::string_view unit;
  double fallback;
  Sign sign;
  std::string_view meaning;
};

/// How far from a front a cell still matters: see band/rule.hpp.
struct CellBand {
  double floor;  ///< A voltage that is this close to a resting cell's counts as rest.
  /// A resting cell that is set to this voltage goes through a plateau, which damps disturbances.
  std::optional<double> peak;
  /// For a plateau that damps too little: a speed that fronts exceed, in mm/ms at a diffusivity of
  /// 1 mm^2/ms, so that they outrun disturbances. With neither this nor a peak, nothing freezes.
  std::optional<double> least_speed;
  double wait = 0;     ///< ms from a tile's last crossing until it may freeze.
  double lengths = 0;  ///< Screening lengths from a frozen tile to any cell that has yet to cross.
  /// With a peak: that of a plane front at the same diffusivity, if the upstroke is a cubic in the
  /// voltage. The band then follows the front's pace: see band/choice.hpp.
  std::optional<double> speed;
  /// Whether a gate adds up the voltage's far tail, or switches abruptly. A front's drift then
  /// follows no known law, so the band is not narrowed far from a fit.
  bool irregular = false;
};

/// A gate's exact step towards `limit` at `rate`, in 1/ms. Both are held for the step.
ADHEX_INLINE auto rush_larsen(const auto& gate, const auto& limit, const auto& rate, double dt) {
  return fma(gate - limit, exp(-dt * rate), limit);
}

/// The sum over the outputs i of weights[i] times their derivative by input `number`: one entry of
/// the transposed Jacobian's product. Outputs that do not depend on the input cost nothing.
template <int number, class N, class... Outputs>
ADHEX_INLINE N pull_back(const std::tuple<Outputs...>& outputs, const N* weights) {
  N sum{};
  bool first = true;
  unroll<sizeof...(Outputs)>([&](auto i) {
    if constexpr (depends_on<std::tuple_element_t<i, std::tuple<Outputs...>>, number>) {
      const N partial = derivative<number, N>(std::get<i>(outputs));
      sum = first ? weights[i] * partial : fma(weights[i], partial, sum);
      first = false;
    }
  });
  return sum;
}

/// A cell model on plain doubles, for code that takes any model at run time.
struct ScalarCell {
  /// Replaces `state` by the next one.
  void (*step)(double* state, const double* parameters, double dt);
  /// Replaces `adjoint`, that of the next state, by that of `state`, and adds to `gradient`, which
  /// has an entry for each of the cell model's parameters.
  void (*reverse)(const double* state, const double* parameters, double dt, double* adjoint,
                  double* gradient);
  double (*stiffness)(const double* parameters);
  std::optional<CellBand> (*band)(const double* parameters, double threshold);
  RoughGradients rough_gradients = RoughGradients::none;
};

template <class Model>
struct OnScalars {
  static constexpr int states = Model::states.size();
  static constexpr int parameters = Model::parameters.size();

  template <int count>
  static auto plain(const double* values) {
    return tuple_of<count>([&](auto i) { return values[i]; });
  }

  static void step(double* state, const double* parameter, double dt) {
    const auto next = Model::step(plain<states>(state), plain<parameters>(parameter), dt);
    unroll<states>([&](auto i) { state[i] = std::get<i>(next); });
  }

  static void reverse(const double* state, const double* parameter, double dt, double* adjoint,
                      double* gradient) {
    const auto next = Model::step(
        tuple_of<states>([&](auto i) { return input<i>(state[i]); }),
        tuple_of<parameters>([&](auto i) { return input<states + i>(parameter[i]); }), dt);
    std::array<double, states> weights{};
    unroll<states>([&](auto i) { weights[i] = adjoint[i]; });
    unroll<states>([&](auto i) { adjoint[i] = pull_back<i>(next, weights.data()); });
    unroll<parameters>([&](auto i) { gradient[i] += pull_back<states + i>(next, weights.data()); });
  }

  static double stiffness(const double* parameter) {
    return Model::stiffness(plain<parameters>(parameter));
  }

  static std::optional<CellBand> band(const double* parameter, double threshold) {
    if constexpr (requires { Model::band(plain<parameters>(parameter), threshold); }) {
      return Model::band(plain<parameters>(parameter), threshold);
    } else {
      return std::nullopt;
    }
  }

  static constexpr ScalarCell cell() {
    return {step, reverse, stiffness, band, Model::summary.rough_gradients};
  }
};

}  // namespace adhex::model
