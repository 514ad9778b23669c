"""Claims that hold at a plug-in's defaults and not in a job, and names that the engine uses."""

import numpy as np
import pytest
from harness import adhex_json
from model_jobs import assert_matches_reference, write
from plugins import SOURCES, build

GATED = (
    SOURCES["fitzhugh"]
    .replace("v * w)", "v * pow(w, 1.5))")
    .replace("(v - w)};\n  }", "(v * v - w)};\n  }\n  FASTEST")
    .replace("FASTEST", "static double fastest_gate(const auto& p) { return 1 / std::get<2>(p); }")
)


def install(source, folder, monkeypatch):
    build(source, folder / "models")
    monkeypatch.setenv("ADHEX_MODELS", str(folder / "models"))


def heat_job(model, time=None, **keys):
    source = {"center": [3, 3, 0], "radius": 1, "duration": 1, "amplitude": 1}
    return {
        "kind": "gradient",
        "grid": {"shape": [40, 40, 1], "spacing": 1},
        "time": {"dt": 1e-3, "steps": 10} | (time or {}),
        "model": {"name": "heat"} | model,
        "beat": [{"stimulus": [source], "receivers": [[5, 5, 0]], "cotangent": "ones.npy"}],
    } | keys


def test_claims_are_tried_at_a_jobs_own_values(tmp_path, monkeypatch):
    """`loss` is a constant term here, and a `k` under 100 turns on a square."""
    source = (
        SOURCES["heat"]
        .replace('"1/ms", 1, positive', '"1/ms", 0, any_sign')
        .replace("- loss * u", "- loss - where(k < 100.0, u * u, 0 * u)")
        .replace("struct Heat {", "struct Heat {\n  static constexpr bool homogeneous = true;")
    )
    install(source, tmp_path, monkeypatch)

    def check(job, code):
        return adhex_json("check", write(tmp_path, "job", job), code=code).get("error")

    field = np.full((40, 40, 1), 200.0)
    field[30, 30] = 50
    np.save(tmp_path / "k.npy", field)
    np.save(tmp_path / "ones.npy", np.ones((1, 10)))
    assert check(heat_job({}), 0) is None
    assert "a step from rest gives u" in check(heat_job({"loss": 1}), 2)
    assert "depends on loss" in check(heat_job({}, differentiate=["loss"]), 2)
    assert check(heat_job({"loss": 1}, {"dense": True}, differentiate=["loss"]), 0) is None
    assert "says that it is linear" in check(heat_job({"k": "k.npy"}), 2)


@pytest.mark.parametrize("basal", ["", " + (gain - 2) * (gain - 2)"])
def test_a_gate_at_the_edge_of_its_range_has_a_gradient(basal, tmp_path, monkeypatch):
    """The model still declares `fastest_gate`, which nothing needs."""
    install(GATED.replace("pow(w,", f"pow(w{basal},"), tmp_path, monkeypatch)
    stimulus = {"lo": [-1, -1, -1], "hi": [1.5, 2, 1], "duration": 2, "amplitude": 0.5}
    job = {
        "kind": "gradient",
        "differentiate": ["sigma_l"],
        "grid": {"shape": [40, 4, 1], "spacing": 0.25},
        "time": {"dt": 0.025, "steps": 800},
        "model": {"name": "fitzhugh"} | ({"gain": 2} if basal else {}),
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.2},
        "beat": [{"cotangent": 1, "stimulus": [stimulus]}],
    }
    assert_matches_reference(tmp_path, job)


@pytest.mark.parametrize("name", ["sources", "k_low", "trust_k", "sigma_t"])
def test_a_name_that_the_engine_uses_is_refused(name, tmp_path):
    source = SOURCES["heat"].replace('"loss"', f'"{name}"')
    assert f"{name} is taken" in build(source, tmp_path / "models", code=2)["error"]


def test_a_parameter_that_is_named_like_a_conductivity_has_no_velocity(tmp_path, monkeypatch):
    install(SOURCES["fitzhugh"].replace('{"tau"', '{"sigma_leak"'), tmp_path, monkeypatch)
    stimulus = {"lo": [-1, -1, -1], "hi": [1.5, 2, 1], "duration": 2, "amplitude": 0.5}
    np.save(tmp_path / "times.npy", np.indices((40, 4, 1))[0] / 2)
    bounds = {"sigma_l": [0.2, 0.4], "sigma_leak": [79, 81]}
    job = {
        "kind": "fit",
        "grid": {"shape": [40, 4, 1], "spacing": 0.25},
        "time": {"duration": 30},
        "model": {"name": "fitzhugh"},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.2},
        "beat": [{"observed": "times.npy", "stimulus": [stimulus]}],
        "fit": {"parameters": list(bounds), "bounds": bounds, "iterations": 0},
    }
    adhex_json("run", write(tmp_path, "fit", job), "--out", tmp_path / "out", "--threads=1")
    assert [file.name for file in (tmp_path / "out").glob("velocity*")] == ["velocity_l.npy"]


def test_a_stencil_model_with_too_many_parameters_is_told_the_limit(tmp_path):
    more = "".join(f'CellParameter{{"p{i}", "1", 1, positive, ""}}, ' for i in range(60))
    source = SOURCES["heat"].replace("parameters{", "parameters{" + more)
    source = source.replace("[k, loss] = parameter", "k = std::get<60>(parameter), &loss = k")
    assert "at most 62" in build(source, tmp_path / "models", code=2)["error"]
