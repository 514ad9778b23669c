"""What every model must pass: those that `adhex models` lists, and some plug-ins."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from harness import LastingCluster, adhex, adhex_json, wait_until
from model_jobs import assert_matches_reference, gradient_job, write
from plugins import SOURCES, build

LISTED = [json.loads(line) for line in adhex("models", "--json").stdout.splitlines()]
MODELS = {model["name"]: model for model in LISTED} | {
    f"{model['name']}-traces": model | {"receivers": True}
    for model in LISTED
    if model["readout"] == "activation"
}


@pytest.fixture(scope="module", params=[*MODELS, *SOURCES])
def model(request: Any, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Any]:
    with pytest.MonkeyPatch.context() as patch:
        if request.param in SOURCES:
            folder = tmp_path_factory.mktemp("plugin") / "models"
            built = build(SOURCES[request.param], folder)
            patch.setenv("ADHEX_MODELS", str(folder))
            yield built
        else:
            yield MODELS[request.param]


def test_verify_holds(model: Any, tmp_path: Path) -> None:
    report = adhex_json("verify", write(tmp_path, "job", gradient_job(tmp_path, model)))
    assert len(report["checks"]) == 5
    assert all(check["passed"] and check["left"] != 0 for check in report["checks"])


@pytest.mark.parametrize("shape", [(24, 12, 7), (24, 12, 1)], ids=["slab", "sheet"])
def test_blocks_match_the_reference(model: Any, shape: tuple[int, ...], tmp_path: Path) -> None:
    assert_matches_reference(tmp_path, gradient_job(tmp_path, model, shape))


def test_one_digest_across_nodes_and_vectors(
    model: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    job = write(tmp_path, "job", gradient_job(tmp_path, model))
    digests = set()
    for nodes, vectors in enumerate(["avx512", "avx2", "portable"], start=1):
        monkeypatch.setenv("ADHEX_VECTORS", vectors)
        options = ["--nodes", nodes, "--threads", 2, "--out", tmp_path / vectors]
        digests.add(adhex_json("run", job, *options)["digest"])
    assert len(digests) == 1


def crash_in_reverse(cluster: LastingCluster, job: Path) -> Any:
    """The result of a job that loses a node after a save in reverse, unless it ends first."""
    job_id = cluster.submit(job)

    def ripe() -> Any:
        status = cluster.json("status", job_id)
        ended = status["state"] not in ("queued", "running")
        return status if ended or status["saved_phase"] == "reverse" else None

    victims = wait_until(ripe)["nodes"][-1:]
    for node in victims:
        cluster.signal(node)
    result = cluster.result(job_id, job.parent / "crashed")
    for node in victims:
        cluster.restart(node)
    return result


def test_a_crash_in_reverse_changes_no_bit(
    model: Any, cluster: LastingCluster, tmp_path: Path
) -> None:
    # A small job may end before the crash, so it is widened until one is hit.
    for width in (24, 96, 384, 1536, 6144):
        folder = tmp_path / str(width)
        job = gradient_job(folder, model, (24, width, 7)) | {"resources": {"save_every": 20}}
        file = write(folder, "job", job)
        crashed = crash_in_reverse(cluster, file)
        assert crashed["digest"] == adhex_json("run", file, "--out", folder / "calm")["digest"]
        if any(recovery["saved_phase"] == "reverse" for recovery in crashed["recoveries"]):
            return
    pytest.fail("no run went on from a save of its reverse pass")
