// Aliev and Panfilov, "A simple two-variable model of cardiac excitation", 1996.
#include "model/compile_cell_model.hpp"

namespace adhex::model {

struct AlievPanfilov {
  static constexpr CellSummary summary{"aliev-panfilov", "1", "Aliev-Panfilov cells", 0.5};
  static constexpr std::array states{CellState{"v", 0}, CellState{"w", 0}};
  static constexpr std::array parameters{
      CellParameter{"k", "1", 8, positive, "strength of the excitation"},
      CellParameter{"a", "1", 0.15, any_sign, "voltage above which a cell excites itself"},
      CellParameter{"epsilon", "1", 0.002, positive, "rate of recovery at rest"},
      CellParameter{"mu_1", "1", 0.2, positive, "how recovery quickens with w"},
      CellParameter{"mu_2", "1", 0.3, positive, "how recovery slows with v"},
      CellParameter{"time_scale", "ms", 12.9, positive, "the model's unit of time"}};

  static auto step(const auto& state, const auto& parameter, double dt) {
    const auto& [v, w] = state;
    const auto& [k, a, epsilon, mu_1, mu_2, time_scale] = parameter;
    const auto excitation = k * v * (v - a) * (1 - v) - v * w;
    const auto recovery = (epsilon + mu_1 * w / (v + mu_2)) * (k * v * (1 + a - v) - w);
    return std::tuple{fma(dt / time_scale, excitation, v), fma(dt / time_scale, recovery, w)};
  }

  static double stiffness(const auto& parameter) {
    const auto& [k, a, epsilon, mu_1, mu_2, time_scale] = parameter;
    const double largest_w = k * (1 + a) * (1 + a) / 4;
    return (k * (1 - a) + largest_w) / time_scale;
  }

  static std::optional<CellBand> band(const auto& parameter, double threshold) {
    const auto& [k, a, epsilon, mu_1, mu_2, time_scale] = parameter;
    const bool rests = 0.08 <= a && a <= 0.2;
    const bool has_plateau = k >= 6 && epsilon <= 0.01 && mu_1 <= 0.3 && mu_2 >= 0.2;
    if (!rests || !has_plateau || threshold < 0.3 || threshold > 0.7) return std::nullopt;
    return CellBand{.floor = 1e-14,
                    .peak = 1,
                    .wait = 27 * time_scale / k,
                    .lengths = 24,
                    .speed = (1 - 2 * a) * sqrt(k / (2 * time_scale)),
                    .irregular = true};
  }
};

ADHEX_CELL_MODEL(AlievPanfilov)

}  // namespace adhex::model
