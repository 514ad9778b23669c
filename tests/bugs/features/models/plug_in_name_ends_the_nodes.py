"""A plug-in has a parameter with an ordinary name that the engine also uses. Either the name is
refused with exit code 2, or the jobs give what they give under a plain name. No node may end.
Other names can be given as arguments."""

import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from cases.harness.cluster import cluster
from cases.known.kit import ADHEX, end, run, scratch

NAMES = sys.argv[1:] or ["sources", "gain_low", "trust"]
SOURCE = """#include "model/plugin.hpp"
namespace adhex::model {
struct Cells1 {
  static constexpr CellSummary summary{"m_NAME", "1", "FitzHugh-Nagumo cells", 0.5};
  static constexpr std::array states{CellState{"v", 0}, CellState{"w", 0}};
  static constexpr std::array parameters{CellParameter{"gain", "1/ms", 3, positive, "strength"},
      CellParameter{"plain", "1", 1, positive, "a factor"}, CellParameter{"NAME", "1", 1,
          positive, "a factor"}};
  static auto step(const auto& state, const auto& parameter, double dt) {
    const auto& [v, w] = state;
    const auto& [gain, plain, named] = parameter;
    return std::tuple{v + dt * (gain * plain * named * v * (v - 0.13) * (1 - v) - v * w),
        w + dt / 80 * (v - w)};
  }
  static double stiffness(const auto& parameter) { return 2 * std::get<0>(parameter) + 1; }
};
ADHEX_CELL_PLUGIN(Cells1)
}
"""


def job(model, kind, given, **more):
    beat = {
        "stimulus": [{"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}],
        **({} if kind == "forward" else {"observed": "lat.npy"}),
    }
    return {
        "kind": kind,
        "grid": {"shape": [32, 24, 1], "spacing": 0.25, "blocks": [2, 2, 1]},
        "time": {"dt": 0.025, "steps": 1400},
        "model": {"name": f"m_{model}", **given},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.2},
        "beat": [beat],
        **more,
    }


def jobs(model, name):
    """Each with the arrays that may not depend on the name."""
    fit = {"iterations": 3, "error_bars": 4}
    yield (
        "a gradient",
        job(model, "gradient", {name: "field.npy"}, differentiate=["gain"]),
        ["grad_gain"],
    )
    yield (
        "a fit beside it",
        job(
            model,
            "fit",
            {name: "field.npy"},
            fit=fit | {"parameters": ["gain"], "bounds": {"gain": [1, 5]}},
        ),
        ["gain", "gain_high"],
    )
    yield (
        "a fit of it",
        job(
            model,
            "fit",
            {},
            fit=fit | {"parameters": ["gain", name], "bounds": {"gain": [1, 5], name: [0.5, 2]}},
        ),
        [],
    )


faults = []
with scratch() as root:
    os.chdir(root)
    for name in NAMES:
        Path(f"{name}.hpp").write_text(SOURCE.replace("NAME", name))
    builds = {
        name: subprocess.Popen(
            [ADHEX, "models", "build", f"{name}.hpp", "--out", name],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        for name in NAMES
    }
    np.save("field.npy", np.linspace(1, 1.2, 32 * 24).reshape(32, 24, 1))
    for name, build in builds.items():
        message = build.communicate(timeout=600)[1]
        if build.returncode:
            assert name in message and "error:" not in message, message
            continue
        os.environ["ADHEX_MODELS"] = str(root / name)
        done, info = run(job(name, "forward", {"gain": 4.0}), f"{name}-truth")
        if done.returncode == 2 and name in done.stderr:  # Refused as it is loaded.
            continue
        assert info, done.stderr
        np.save(
            "lat.npy",
            np.load(f"{name}-truth/activation_0.npy")
            + np.random.default_rng(0).normal(0, 0.05, (32, 24, 1)),
        )
        for n, ((what, keys, arrays), (_, plain, _)) in enumerate(
            zip(jobs(name, name), jobs(name, "plain"), strict=False)
        ):
            done, info = run(keys, f"{name}-{n}")
            if "ended" in done.stderr:
                with cluster(3) as c:
                    c("submit", f"{name}-{n}.json")
                    time.sleep(10)
                    faults.append(
                        f"{name}, {what}: {sum(not c.pids(node) for node in c.nodes)} of a "
                        f"lasting cluster's 3 nodes ended"
                    )
                break
            if done.returncode not in (0, 2):
                faults.append(
                    f"{name}, {what}: exit code {done.returncode}, {done.stderr.strip()[-21:]!r}"
                )
            elif info and arrays and run(plain, f"{name}-{n}-plain")[1]:
                faults += [
                    f"{name}, {what}: exit code 0, but {array} is not that under a plain name"
                    for array in arrays
                    if not np.allclose(
                        np.load(f"{name}-{n}/{array}.npy"),
                        np.load(f"{name}-{n}-plain/{array}.npy"),
                        rtol=1e-4,
                        atol=0,
                    )
                ]
        del os.environ["ADHEX_MODELS"]
end(faults, f"{NAMES} are refused, or change nothing")
