"""A job whose own code crashes its nodes is refused, and they go on with no service manager."""

import json
import os
import select
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest
from harness import PATIENCE, PROGRAM, lasting_cluster, wait_until
from model_jobs import write
from plugins import SOURCES, build


def build_with(crash: str, folder: Path) -> None:
    trap = f'if (dt == 0.0123 && std::getenv("ON_A_NODE")) {{ {crash}; }}\n    const auto& [v, w]'
    source = SOURCES["fitzhugh"].replace("const auto& [v, w]", trap)
    build(f"#include <unistd.h>\n{source}", folder)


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


@pytest.mark.parametrize(
    "crash", ["__builtin_trap()", "std::exit(1)", "_exit(1)", "std::_Exit(1)", "std::quick_exit(1)"]
)
def test_it_is_refused_after_three_crashes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, crash: str
) -> None:
    build_with(crash, tmp_path / "models")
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


def test_a_node_with_notice_does_not_restart(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    unbegun, held = tmp_path / "unbegun", tmp_path / "held"
    unbegun.touch()
    held.touch()
    crash = f'unlink("{unbegun}"); while (!access("{held}", F_OK)) usleep(1000); __builtin_trap()'
    build_with(crash, tmp_path / "models")
    monkeypatch.setenv("ADHEX_MODELS", str(tmp_path / "models"))
    monkeypatch.setenv("ON_A_NODE", "1")
    with lasting_cluster(tmp_path / "cluster", nodes=1, more=("--notice", 3600)) as cluster:
        monkeypatch.delenv("ON_A_NODE")
        cluster.submit(write(tmp_path, "crashes", job_with(0.0123)))
        wait_until(lambda: not unbegun.exists())
        with open(os.pidfd_open(cluster.pid("n0"))) as process:
            cluster.signal("n0", signal.SIGTERM)
            log = cluster.folder / "nodes" / "n0" / "log"
            wait_until(lambda: "it has notice" in log.read_text())
            held.unlink()
            assert select.select([process], [], [], PATIENCE)[0], "it has not ended"
