"""A cluster of 0.5.0 has a finished job of a plug-in. It is upgraded as the manual says, so the
same source is built again. The job's key must still give its id. The control's job has a built-in
model."""

import os
import subprocess

from cases.tending.kit import ADHEX, CONTROL, conclude, edit, job, lab, release_0_5

SOURCE = """#include "model/plugin.hpp"
namespace adhex::model {
struct FitzHugh {
  static constexpr CellSummary summary{"fitzhugh", "1", "FitzHugh-Nagumo cells", 0.5};
  static constexpr std::array states{CellState{"v", 0}, CellState{"w", 0}};
  static constexpr std::array parameters{CellParameter{"gain", "1/ms", 3, positive, "gain"}};
  static auto step(const auto& state, const auto& parameter, double dt) {
    const auto& [v, w] = state;
    const auto& [gain] = parameter;
    return std::tuple{v + dt * (gain * v * (v - 0.13) * (1 - v) - v * w), w + dt / 80 * (v - w)};
  }
  static double stiffness(const auto& parameter) { return std::get<0>(parameter) + 1; }
};
ADHEX_CELL_PLUGIN(FitzHugh)
}  // namespace adhex::model
"""


def restart(c, program, folder):
    c.stop()
    if not CONTROL:
        (source := c.root / "fitzhugh.hpp").write_text(SOURCE)
        words = [program, "models", "build", source, "--out", folder]
        subprocess.run(words, check=True, capture_output=True)
        os.environ["ADHEX_MODELS"] = str(folder)
    c.program = program
    c.start()
    c.whole()


with lab(program=release_0_5()) as c:
    restart(c, release_0_5(), c.root / "old-models")
    path = job(c.root / "job")
    if not CONTROL:
        edit(path, lambda keys: keys.update(model={"name": "fitzhugh"}))
    id = c.submit(path, "--key", "monday")
    digest = c.result(id)
    assert c.submit(path, "--key", "monday") == id
    assert c.catch_up()
    restart(c, ADHEX, c.root / "new-models")
    assert c.result(id) == digest
    code, said, _ = c("submit", path, "--key", "monday")
    conclude(
        "tending-4",
        said.get("id") != id and f"the same command exits with {code}: {said.get('error')}",
        "the key gives its job",
    )
