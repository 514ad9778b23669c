"""Models that are built outside the engine, starting from the tutorial's own text."""

import re
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import (
    PATIENCE,
    PROGRAM,
    adhex,
    adhex_json,
    lasting_cluster,
    read_result,
    wait_until,
)
from model_jobs import gradient_job, write
from plugins import SOURCES, blocks, build

WRONG_SLOPE = """
template <class X>
auto square(const X& x, double error) {
  if constexpr (is_dual<X>) {
    return chain(value_of(x) * value_of(x), 2 * error * value_of(x), x);
  } else {
    return x * x;
  }
}

struct"""


def test_an_installed_package_builds_the_same_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """So does a shell whose flags would let the compiler reorder arithmetic."""
    source, (project,) = SOURCES["fitzhugh"], blocks("cmake")
    assert len(source.splitlines()) < 40
    (tmp_path / "fitzhugh.hpp").write_text(source)
    (tmp_path / "CMakeLists.txt").write_text(project)
    prefix, made = tmp_path / "prefix", tmp_path / "made"
    for step in (
        ["--install", PROGRAM.parents[1], "--prefix", prefix],
        ["-S", tmp_path, "-B", made, f"-DCMAKE_PREFIX_PATH={prefix}"],
        ["--build", made, "--parallel", 3],
    ):
        subprocess.run(["cmake", *map(str, step)], check=True, timeout=PATIENCE)
    monkeypatch.setenv("CXXFLAGS", "-O3 -ffast-math")
    build(source, tmp_path / "ours")
    assert (made / "fitzhugh.so").read_bytes() == (tmp_path / "ours/fitzhugh.so").read_bytes()


def failed_checks(source: str, folder: Path, monkeypatch: pytest.MonkeyPatch) -> list[str]:
    model = build(source, folder / "models")
    monkeypatch.setenv("ADHEX_MODELS", str(folder / "models"))
    report = adhex_json("verify", write(folder, "job", gradient_job(folder, model)), code=3)
    return [check["name"] for check in report["checks"] if not check["passed"]]


@pytest.mark.parametrize(
    ("name", "term", "with_square"),
    [
        ("fitzhugh", "v * (v - a)", "(square(v, dt == 0.02 ? 1.05 : 1) - a * v)"),
        ("lopsided", "u * stencil", "square(stencil, dt == 4e-5 ? 1.05 : 1)"),
    ],
)
def test_a_wrong_derivative_fails_verify(
    name: str, term: str, with_square: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The slope is wrong only at the job's dt, which the build does not try."""
    assert term in SOURCES[name]
    wrong = SOURCES[name].replace(term, with_square).replace("\nstruct", WRONG_SLOPE)
    (failed,) = failed_checks(wrong, tmp_path, monkeypatch)
    assert failed.startswith("Taylor")


def test_a_false_claim_to_be_linear_fails_verify(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The claim is false only at the job's dt, which the build does not try."""
    wrong = SOURCES["heat"].replace("loss * u +", "loss * u * (1 + (dt == 4e-5 ? 1e3 : 0) * u) +")
    assert any(name.startswith("whole run") for name in failed_checks(wrong, tmp_path, monkeypatch))


@pytest.mark.parametrize(
    ("name", "true", "false", "message"),
    [
        ("lopsided", 'transpose", 2}', 'transpose", 2, true}', "says that it is linear"),
        ("heat", "loss * u +", "loss * clamp(u, -1e4, 1e4) +", "says that it is linear"),
        ("heat", "{-2, 1}", "{-2.5, 4.0 / 3, -1.0 / 12}", "reach 2 cells"),
        ("fitzhugh", "v * (v - a)", "(square(v, 1.01) - a * v)", "chain()"),
    ],
    ids=["linear", "clamp", "radius", "slope"],
)
def test_a_false_claim_does_not_build(
    name: str, true: str, false: str, message: str, tmp_path: Path
) -> None:
    assert true in SOURCES[name]
    wrong = SOURCES[name].replace(true, false).replace("\nstruct", WRONG_SLOPE)
    assert message in build(wrong, tmp_path / "models", code=2)["error"]


def test_a_slow_model_keeps_its_rest_and_gets_its_own_step(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    warm = SOURCES["heat"].replace('"u", 0}', '"u", 37}').replace("loss * u", "loss * (u - 37)")
    warm = warm.replace("{-2, 1}", "{-2.5, 4.0 / 3, -1.0 / 12}").replace('", 1, true', '", 2, true')
    build(warm, tmp_path / "models")
    monkeypatch.setenv("ADHEX_MODELS", str(tmp_path / "models"))
    source = {"center": [10, 10, 0], "radius": 1, "duration": 1000, "amplitude": 1e-12}
    job = {
        "kind": "forward",
        "grid": {"shape": [21, 21, 1], "spacing": 1, "blocks": [2, 1, 1]},
        "time": {"duration": 600_000},
        "model": {"name": "heat", "k": 1.4e-4, "loss": 1e-5},
        "beat": [{"stimulus": [source], "receivers": [[0.5, 0.3, 0], [10, 19, 0]]}],
    }
    adhex("run", write(tmp_path, "job", job), "--threads", 1, "--out", tmp_path / "out")
    assert read_result(tmp_path / "out")["job"]["dt"] == 330
    assert np.load(tmp_path / "out/traces_0.npy") == pytest.approx(37, abs=1e-6)


def test_only_nodes_with_the_jobs_version_take_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = SOURCES["fitzhugh"]
    old = build(source, tmp_path / "old")
    new = build(source.replace("(v - w)", "(v - 2 * w)"), tmp_path / "new")
    assert old["version"] != new["version"]
    monkeypatch.setenv("ADHEX_MODELS", str(tmp_path / "old"))
    with lasting_cluster(tmp_path / "cluster", nodes=3) as cluster:
        monkeypatch.setenv("ADHEX_MODELS", str(tmp_path / "new"))
        job = write(tmp_path, "job", gradient_job(tmp_path, new))
        refused = cluster.run("result", cluster.submit(job), "--out", tmp_path / "none", code=3)
        assert f"no node has the model 'fitzhugh' in version '{new['version']}'" in refused.stderr

        cluster.signal("n2")
        cluster.restart("n2")

        def finished() -> Any:
            """Jobs are refused until the restarted node has joined."""
            job_id = cluster.submit(job)
            wait_until(lambda: cluster.json("status", job_id)["state"] != "queued")
            return cluster.json("status", job_id)["state"] != "refused" and job_id

        result = cluster.result(wait_until(finished), tmp_path / "as new")
        assert (result["job"]["model_version"], result["nodes"]) == (new["version"], 1)
        assert result["digest"] == adhex_json("run", job, "--out", tmp_path / "alone")["digest"]


def test_what_is_no_sound_plugin_is_named(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    source = SOURCES["fitzhugh"]
    assert "nonsense" in build("nonsense", tmp_path / "broken", code=2)["error"]
    pointwise = SOURCES["heat"].replace('cooling", 1,', 'cooling", 0,')
    assert "radius must be at least 1" in build(pointwise, tmp_path / "point", code=2)["error"]
    clash = source.replace('"tau"', '"sigma_l"')
    assert "sigma_l is taken" in build(clash, tmp_path / "clash", code=2)["error"]
    assert not list((tmp_path / "clash").glob("*.so"))

    build(source, tmp_path / "models")
    monkeypatch.setenv("ADHEX_MODELS", str(tmp_path / "models"))
    file = tmp_path / "models/fitzhugh.so"
    file.write_bytes(re.sub(rb"[0-9a-f]{64}\0", b"0" * 64 + b"\0", file.read_bytes()))
    assert "another version of adhex" in adhex("models", code=2).stderr
    file.write_text("no library")
    assert "fitzhugh.so" in adhex("models", code=2).stderr
