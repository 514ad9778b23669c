"""Models that are built outside the engine, starting from the tutorial's own text."""

import os
import re
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import (
    PATIENCE,
    PROGRAM,
    ROOT,
    adhex,
    adhex_json,
    lasting_cluster,
    read_result,
    wait_until,
)
from model_jobs import assert_matches_reference, gradient_job, write

CUBIC = "v * (v - a) * (1 - v)"
WRONG_SLOPE = """
template <class X>
auto square(const X& x) {
  if constexpr (is_dual<X>) {
    return chain(value_of(x) * value_of(x), 2.1 * value_of(x), x);
  } else {
    return x * x;
  }
}

struct FitzHugh"""


def blocks(language: str, page: str = "own-models.md") -> list[str]:
    text = (ROOT / "docs" / page).read_text()
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)


def build(source: str, folder: Path, code: int = 0) -> Any:
    folder.mkdir()
    (folder / "model.hpp").write_text(source)
    return adhex_json("models", "build", folder / "model.hpp", "--out", folder, code=code)


def test_the_tutorial_fits_a_new_model_on_a_cluster(tmp_path: Path) -> None:
    (source,), (job,) = blocks("cpp"), blocks("toml")
    assert len(source.splitlines()) < 40
    (tmp_path / "fitzhugh.hpp").write_text(source)
    (tmp_path / "fit.toml").write_text(job)
    path = f"{PROGRAM.parent}:{os.environ['PATH']}"
    try:
        script = ["bash", "-euc", "".join(blocks("sh"))]
        environment = os.environ | {"PATH": path}
        subprocess.run(script, cwd=tmp_path, env=environment, check=True, timeout=PATIENCE)
    finally:
        if (tmp_path / "cluster/cluster.toml").exists():
            adhex("cluster", "down", "--dir", tmp_path / "cluster")
    history = read_result(tmp_path / "fitted")["history"]
    assert history[-1]["rms"] < history[0]["rms"] / 20
    assert np.median(np.load(tmp_path / "fitted/gain.npy")) == pytest.approx(4, rel=0.03)


def test_an_installed_package_builds_the_same_file(tmp_path: Path) -> None:
    (source,), (project,) = blocks("cpp"), blocks("cmake")
    (tmp_path / "fitzhugh.hpp").write_text(source)
    (tmp_path / "CMakeLists.txt").write_text(project)
    prefix, made = tmp_path / "prefix", tmp_path / "made"
    for step in (
        ["--install", PROGRAM.parents[1], "--prefix", prefix],
        ["-S", tmp_path, "-B", made, f"-DCMAKE_PREFIX_PATH={prefix}"],
        ["--build", made, "--parallel", 3],
    ):
        subprocess.run(["cmake", *map(str, step)], check=True, timeout=PATIENCE)
    build(source, tmp_path / "ours")
    assert (made / "fitzhugh.so").read_bytes() == (tmp_path / "ours/fitzhugh.so").read_bytes()


def test_a_wrong_derivative_fails_verify(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (source,) = blocks("cpp")
    assert CUBIC in source
    wrong = source.replace(CUBIC, "(square(v) - a * v) * (1 - v)")
    model = build(wrong.replace("\nstruct FitzHugh", WRONG_SLOPE), tmp_path / "models")
    monkeypatch.setenv("ADHEX_MODELS", str(tmp_path / "models"))
    report = adhex_json("verify", write(tmp_path, "job", gradient_job(tmp_path, model)), code=3)
    (failed,) = [check["name"] for check in report["checks"] if not check["passed"]]
    assert failed.startswith("Taylor")


@pytest.mark.parametrize("name", ["lopsided", "documented"])
def test_a_stencil_plugin_is_exact(
    name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    own = Path(__file__).with_name("lopsided.hpp").read_text()
    source = own if name == "lopsided" else blocks("cpp", "stencil-models.md")[0]
    model = build(source, tmp_path / "models")
    monkeypatch.setenv("ADHEX_MODELS", str(tmp_path / "models"))
    job = gradient_job(tmp_path, model)
    assert_matches_reference(tmp_path, job)
    assert adhex_json("verify", tmp_path / "job.json")["passed"]


def test_only_nodes_with_the_jobs_version_take_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (source,) = blocks("cpp")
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
    (source,) = blocks("cpp")
    assert "nonsense" in build("nonsense", tmp_path / "broken", code=2)["error"]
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
