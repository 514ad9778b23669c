"""A stencil plug-in for the diffusion of light calls its total cross-section `sigma_t`; two
variants use `sigma_l` and `fibre_x`. Either the plug-in is refused for that name, or it gives
what the same model gives under plain names. The control has other plain names."""

import numpy as np
from cases.models.own import CONTROL, install
from cases.numerics.jobs import call, error, finish, run

SOURCE = """#include "model/plugin.hpp"
namespace adhex::model {
struct Light {
  static constexpr StencilSummary summary{"light", "1", "Diffusion of light", 1, true};
  static constexpr std::array states{CellState{"u", 0}};
  static constexpr std::array parameters{CellParameter{"TOTAL", "1/mm", 1, positive,
      "total cross-section"},
                                         CellParameter{"LOSS", "1/ms", 0.01, positive,
                                             "absorption"}};
  static double weight(Index offset, Point spacing) {
      return laplacian({-2, 1}, offset, spacing); }
  static auto step(const auto& state, const auto& stencil, const auto& source,
      const auto& parameter, double dt) {
    const auto& [u] = state;
    const auto& [total, loss] = parameter;
    return std::tuple{u + dt * (stencil / (3 * total) - loss * u + source)};
  }
  static double stable_step(const auto& parameter, double norm) {
    const auto& [total, loss] = parameter;
    return 2 / (norm / (3 * total) + loss);
  }
};
ADHEX_STENCIL_PLUGIN(Light)
}
"""
beat = {
    "receivers": [[x, y, 0] for x in (14, 20, 26) for y in (14, 20, 26)],
    "stimulus": [{"center": [18, 18, 0], "radius": 2, "duration": 1, "amplitude": 1}],
}
forward = {
    "kind": "forward",
    "grid": {"shape": [40, 40, 1], "spacing": 1.0},
    "time": {"dt": 0.005, "steps": 6000},
    "model": {"name": "light"},
    "beat": [beat],
}


def installed(total, loss):
    refusal = install(SOURCE.replace("TOTAL", total).replace("LOSS", loss))
    assert refusal is None or "does not build" not in refusal, refusal
    return refusal is None


assert installed("total", "loss")
plain = run(forward).arrays["traces_0"]
recording = run(forward | {"model": {"name": "light", "total": 0.03}}).arrays["traces_0"][:, ::100]
wrong = []

total = "mu_t" if CONTROL else "sigma_t"
if installed(total, "loss"):
    fit = call(
        "run",
        forward
        | {
            "kind": "fit",
            "time": {"duration": 30.0, "trace_interval": 0.5},
            "beat": [beat | {"observed": recording, "gain": 1}],
            "fit": {
                "parameters": [total],
                "bounds": {total: [0.02, 2]},
                "regions": np.zeros((40, 40, 1)),
            },
        },
    )
    found = fit.arrays[total].mean() if fit.code == 0 else np.nan
    if not abs(found / 0.03 - 1) < 0.01:
        wrong.append(
            f"a fit of {total} ends with exit code {fit.code} at {found:.4f} for 0.0300, with dt "
            f"= {fit.info.get('job', {}).get('dt', 0):.4f} "
            "where its lower bound allows 0.015"
        )
for total, loss in (
    [("mu_l", "loss"), ("total", "decay_x")]
    if CONTROL
    else [("sigma_l", "loss"), ("total", "fibre_x")]
):
    if not installed(total, loss):
        continue
    done = call("run", forward)
    if done.code != 0:
        wrong.append(
            f"with {total} and {loss} a forward job ends with {done.code}: {done.info.get('error')}"
        )
    elif error(done.arrays["traces_0"], plain) > 1e-12:
        wrong.append(
            f"with {total} and {loss} a trace ends at {done.arrays['traces_0'][0, -1]:.3g} for "
            f"{plain[0, -1]:.3g}, with exit code 0"
        )
finish(not wrong, "; ".join(wrong) or "no name changes a result")
