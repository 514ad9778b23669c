"""A plug-in's job runs. The plug-in is built again, and all nodes restart with the new file. The
manual says that a job "is refused if there are none" with its version. So within a minute it
must have ended, and a later job of its queue must be released. The second build here is the
first with a byte more. With `control` the nodes keep the first."""

import os
import signal

from cases.harness.hosts import ADHEX, job, lab, sh
from cases.network.net import CONTROL, ENDED, brief, plain, up, verdict, watch

SOURCE = """#include "model/plugin.hpp"
namespace adhex::model {
struct Cubic {
  static constexpr CellSummary summary{"cubic", "1", "One state", 0.5};
  static constexpr std::array states{CellState{"v", 0}};
  static constexpr std::array parameters{CellParameter{"gain", "1/ms", 3, positive, "strength"}};
  static auto step(const auto& state, const auto& parameter, double dt) {
    const auto& [v] = state;
    const auto& [gain] = parameter;
    return std::tuple{v + dt * gain * v * (v - 0.13) * (1 - v)};
  }
  static double stiffness(const auto& parameter) { return std::get<0>(parameter) + 1; }
};
ADHEX_CELL_PLUGIN(Cubic)
}
"""

with lab(3) as c:
    (c.root / "cubic.hpp").write_text(SOURCE)
    sh(ADHEX, "models", "build", c.root / "cubic.hpp", "--out", models := c.root / "models")
    os.environ["ADHEX_MODELS"] = str(models)
    up(c)
    id = c.submit(plain(c.root / "job.toml", steps=2000, more='[model]\nname="cubic"\n'))
    assert watch(c, id, lambda s: s["step"], 30)["state"] == "running"
    c.kill(*c.nodes, number=signal.SIGTERM)
    with open(models / "cubic.so", "ab") as file:
        file.write(b"" if CONTROL else b"\0")
    up(c)
    later = c.submit(job(c.root / "later"))
    s = watch(c, id, lambda s: False, 60)
    got = c.result(later, limit=10)
    verdict(
        s["state"] in ENDED and got["rc"] == 0,
        f"{brief(s)}; the next job, of a built-in model: {brief(c.status(later))}, result "
        f"{'given' if got['rc'] == 0 else 'held back'}",
    )
