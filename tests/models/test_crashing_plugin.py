"""A job whose own code crashes its nodes is refused, and they go on with no service manager."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest
from harness import PATIENCE, PROGRAM, lasting_cluster, wait_until
from model_jobs import write
from plugins import SOURCES, build

TRAP = 'if (dt == 0.0123 && std::getenv("ON_A_NODE")) __builtin_trap();\n    const auto& [v, w]'


def job_with(dt: float) -> dict[str, Any]:
    stimulus = {"center": [1, 1, 0], "radius": 1.2, "duration": 2, "amplitude": 0.5}
    return {
        "kind": "forward",
        "model": {"name": "fitzhugh"},
        "grid": {"shape": [12, 10, 1], "spacing": 0.25},
        "time": {"dt": dt, "steps": 100, "dense": True},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [{"stimulus": [stimulus]}],
    }


def attempt(*words: object) -> Any:
    """A command that may fail, since nodes crash under it."""
    line = [PROGRAM, *map(str, words), "--json"]
    return json.loads(subprocess.run(line, capture_output=True, timeout=PATIENCE).stdout)


def test_it_is_refused_after_three_crashes(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    build(SOURCES["fitzhugh"].replace("const auto& [v, w]", TRAP), tmp_path / "models")
    monkeypatch.setenv("ADHEX_MODELS", str(tmp_path / "models"))
    monkeypatch.setenv("ON_A_NODE", "1")
    with lasting_cluster(tmp_path / "cluster", nodes=3) as cluster:

        def refusal() -> Any:
            return attempt("status", 1, "--timeout=2", "--cluster", cluster.file).get("reason")

        with monkeypatch.context() as client:
            client.delenv("ON_A_NODE")
            cluster.submit(write(tmp_path, "crashes", job_with(0.0123)))
        assert "its computation crashed the nodes" in wait_until(refusal)
        wait_until(lambda: refusal() and cluster.count_up() == 3)
        sound = cluster.submit(write(tmp_path, "sound", job_with(0.02)))
        assert cluster.result(sound, tmp_path / "out")["digest"]
