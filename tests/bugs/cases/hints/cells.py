"""The tutorial's cell model, with a fourth parameter, and a job for it."""


def source(version="1", factor="1.0", name="leak"):
    return f"""#include "model/plugin.hpp"
namespace adhex::model {{
struct FitzHugh {{
  static constexpr CellSummary summary{{"fitzhugh", "{version}", "FitzHugh-Nagumo cells", 0.5}};
  static constexpr std::array states{{CellState{{"v", 0}}, CellState{{"w", 0}}}};
  static constexpr std::array parameters{{
      CellParameter{{"gain", "1/ms", 3, positive, "strength of the excitation"}},
      CellParameter{{"a", "1", 0.13, any_sign, "voltage above which a cell excites itself"}},
      CellParameter{{"{name}", "1/ms", 0.01, positive, "loss of the recovery"}},
      CellParameter{{"tau", "ms", 80, positive, "time constant of recovery"}}}};
  static auto step(const auto& state, const auto& parameter, double dt) {{
    const auto& [v, w] = state;
    const auto& [gain, a, leak, tau] = parameter;
    const auto excitation = {factor} * gain * v * (v - a) * (1 - v);
    return std::tuple{{v + dt * (excitation - v * w), w + dt / tau * (v - w) - dt * leak * w}};
  }}
  static double stiffness(const auto& parameter) {{ return std::get<0>(parameter) + 1; }}
}};
ADHEX_CELL_PLUGIN(FitzHugh)
}}
"""


FORWARD = {
    "kind": "forward",
    "grid": {"shape": [32, 24, 1], "spacing": 0.25},
    "time": {"dt": 0.025, "steps": 1400},
    "model": {"name": "fitzhugh"},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.2},
    "beat": [{"stimulus": [{"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]}],
}
