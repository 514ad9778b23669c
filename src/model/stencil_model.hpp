// A stencil model is a struct with a linear stencil of any radius, and a pointwise time step:
//
//   struct Heat {
//     static constexpr StencilSummary summary{"heat", "1", "Heat flow", /*radius=*/1};
//     static constexpr std::array states{CellState{"u", 0.0}};
//     static constexpr std::array parameters{CellParameter{"k", "mm^2/ms", 1, positive, "..."}};
//
//     static double weight(Index offset, Point spacing) {
//       return laplacian({-2, 1}, offset, spacing);
//     }
//     static auto step(const auto& state, const auto& stencil, const auto& source,
//                      const auto& parameter, double dt) {
//       return std::tuple{std::get<0>(state) + dt * (std::get<0>(parameter) * stencil + source)};
//     }
//     static double stable_step(const auto& parameter, double norm) {
//       return 2 / (std::get<0>(parameter) * norm);
//     }
//   };
//
// `stencil` is the sum of weight(offset) times the first state at each offset. That state keeps
// its initial value beyond a wall and outside the mask, and it is what receivers record. `source`
// is the sum of the stimuli. `norm` is the sum of the weights' magnitudes, which bounds the
// stencil's eigenvalues.
//
// step() follows the rules in cell_model.hpp. Its derivatives and the stencil's transpose are
// derived, so the weights need no symmetry.
//
// A linear model that starts from 0, and whose step has no constant term, may add
// `static constexpr bool homogeneous = true`. Cells that can reach no result are then left out.
#pragma once

#include <cstdlib>
#include <initializer_list>
#include <limits>

#include "model/cell_model.hpp"

namespace adhex::model {

struct StencilSummary {
  std::string_view name;
  std::string_view version;  ///< Change it with the arithmetic.
  std::string_view summary;
  int radius;
  /// Whether step() is affine in the states, the stencil and the source together. The reverse pass
  /// then needs no tape of them.
  bool linear = false;
  /// For a wave equation that is stepped by the leapfrog, the parameter that is its speed. Its grid
  /// and its step are then judged by the waves that they must carry.
  std::string_view wave_speed = {};
  double longest_step = std::numeric_limits<double>::infinity();  ///< ms, for a job with no dt.
};

/// A weight of the Laplacian whose second difference is `line` at the distances 0, 1, 2, ...
ADHEX_INLINE double laplacian(std::initializer_list<double> line, Index offset, Point spacing) {
  const int distance = std::abs(offset[0]) + std::abs(offset[1]) + std::abs(offset[2]);
  double weight = 0;
  for (int axis = 0; axis < 3; ++axis) {
    if (std::abs(offset[axis]) != distance || std::cmp_greater_equal(distance, line.size()))
      continue;
    weight += line.begin()[distance] / (spacing[axis] * spacing[axis]);
  }
  return weight;
}

/// A stencil model's step as a cell model's, whose parameters begin with these two.
enum StencilInput : std::uint8_t { stencil_input, source_input, stencil_inputs };

template <class Model>
struct Pointwise {
  static_assert(Model::states.size() + Model::parameters.size() <= 64 - stencil_inputs,
                "a stencil model has at most 62 states and parameters in all");
  static constexpr auto states = Model::states;
  static constexpr std::array<CellParameter, stencil_inputs + Model::parameters.size()>
      parameters{};

  ADHEX_INLINE static auto step(const auto& state, const auto& inputs, double dt) {
    const auto own = tuple_of<Model::parameters.size()>(
        [&](auto i) { return std::get<stencil_inputs + i>(inputs); });
    return Model::step(state, std::get<stencil_input>(inputs), std::get<source_input>(inputs), own,
                       dt);
  }
};

/// A stencil model on plain doubles, for code that takes any model at run time.
struct ScalarStencil {
  double (*weight)(Index offset, Point spacing);
  decltype(ScalarCell::step) step;        ///< Of its Pointwise.
  decltype(ScalarCell::reverse) reverse;  ///< Likewise.
  double (*stable_step)(const double* parameters, double norm);
  bool linear;
};

template <class Model>
constexpr ScalarStencil scalar_stencil_of() {
  using Scalars = OnScalars<Pointwise<Model>>;
  return {Model::weight, Scalars::step, Scalars::reverse,
          [](const double* parameters, double norm) -> double {
            return Model::stable_step(Scalars::template plain<Model::parameters.size()>(parameters),
                                      norm);
          },
          Model::summary.linear};
}

}  // namespace adhex::model
