"""A heat model says `homogeneous = true`, which holds for its defaults. A job sets its
`heating`, a constant term. Either the plug-in or the job is refused with exit code 2, or the
traces are those of the dense run and of the reference."""

import os
from pathlib import Path

import numpy as np
from cases.known.kit import adhex, end, run, scratch

SOURCE = """#include "model/plugin.hpp"
namespace adhex::model {
struct Heat {
  static constexpr StencilSummary summary{"heat", "1", "Heat flow with heating", 1, true};
  static constexpr bool homogeneous = true;
  static constexpr std::array states{CellState{"u", 0}};
  static constexpr std::array parameters{CellParameter{"k", "mm^2/ms", 1, positive,
      "diffusivity"},
                                         CellParameter{"heating", "1/ms", 0, any_sign,
                                             "steady heating"}};
  static double weight(Index offset, Point spacing) {
      return laplacian({-2, 1}, offset, spacing); }
  static auto step(const auto& state, const auto& stencil, const auto& source,
      const auto& parameter, double dt) {
    const auto& [u] = state;
    const auto& [k, heating] = parameter;
    return std::tuple{u + dt * (k * stencil + heating + source)};
  }
  static double stable_step(const auto& parameter, double norm) {
      return 2 / (std::get<0>(parameter) * norm); }
};
ADHEX_STENCIL_PLUGIN(Heat)
}
"""
with scratch() as root:
    os.chdir(root)
    Path("heat.hpp").write_text(SOURCE)
    built = adhex("models", "build", "heat.hpp", "--out", "models", limit=170)
    if built.returncode:
        assert "homogeneous" in built.stderr, built.stderr
        end([], "the plug-in is refused")
    os.environ["ADHEX_MODELS"] = str(root / "models")
    keys = {
        "kind": "forward",
        "grid": {"shape": [200, 160, 1], "spacing": 0.5},
        "time": {"dt": 0.02, "steps": 120},
        "model": {"name": "heat", "heating": 1.0},
        "beat": [
            {
                "receivers": [[50, 40, 0], [12, 10, 0]],
                "stimulus": [{"center": [10, 10, 0], "radius": 1.5, "duration": 1, "amplitude": 1}],
            }
        ],
    }
    done, info = run(keys, "default")
    if done.returncode == 2:
        end([], "the job is refused")
    assert info and run(keys | {"time": keys["time"] | {"dense": True}}, "dense")[1], done.stderr
    got, dense = np.load("default/traces_0.npy"), np.load("dense/traces_0.npy")
said = (
    f"exit code 0; the far receiver ends at {got[0, -1]:.4g}, and in the dense run at "
    f"{dense[0, -1]:.4g} (heating x time is 2.38)"
)
end([said] * (not np.allclose(got, dense, rtol=1e-11, atol=1e-13)), said)
