"""The gradient is exact, and its bits belong to the job, through real node processes."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import ROOT, LastingCluster, adhex, adhex_json, read_result, write_job
from strips import BRIEF

ARRAYS = {
    "activation_0": "activation",
    "grad_sigma_l": "grad_sigma_l",
    "grad_sigma_t": "grad_sigma_t",
}


def assert_close(values: Any, truth: Any, tolerance: float) -> None:
    assert np.array_equal(np.isnan(values), np.isnan(truth))
    error, truth = np.nan_to_num(values - truth), np.nan_to_num(truth)
    assert truth.any()
    assert abs(error).max() <= tolerance * abs(truth).max()
    assert np.linalg.norm(error) <= tolerance * np.linalg.norm(truth)


def test_512_masked_blocks_match_the_reference_after_4000_steps(
    cache: Path, tmp_path: Path
) -> None:
    reference = tmp_path / "reference"
    adhex("run", BRIEF.write(tmp_path / "job"), "--out", reference, "--reference")
    blocks = BRIEF.undisturbed(cache)
    assert read_result(blocks)["job"]["simulated_blocks"] == 512
    assert_close(read_result(blocks)["loss"], read_result(reference)["loss"], 1e-12)
    for name in ARRAYS:
        assert_close(np.load(blocks / f"{name}.npy"), np.load(reference / f"{name}.npy"), 1e-12)


def test_verify_holds_with_512_blocks(tmp_path: Path) -> None:
    job = write_job(tmp_path, shape=(24, 24, 24), blocks=(8, 8, 8), steps=151, round_steps=2)
    checks = adhex_json("verify", job, "--nodes", 8, "--threads", 1)["checks"]
    products = [check for check in checks if "Taylor" not in check["name"]]
    assert len(checks) > len(products) >= 2
    for check in products:
        assert check["left"] != 0
        assert abs(check["left"] - check["right"]) <= 1e-12 * abs(check["left"])


def test_one_digest_for_any_nodes_threads_vectors_and_memory(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def write(name: str, resources: str = "") -> Path:
        folder, extra = tmp_path / name, f"[resources]\n{resources}"
        mask = np.random.default_rng(2).random((37, 19, 11)) > 0.03
        return write_job(
            folder, shape=mask.shape, blocks=(4, 3, 2), steps=499, mask=mask, extra=extra
        )

    def run(job: Path, nodes: int, threads: int, vectors: str = "") -> Any:
        monkeypatch.setenv("ADHEX_VECTORS", vectors)
        out = job.parent / f"{nodes}-{threads}-{vectors}"
        adhex("run", job, "--out", out, "--nodes", nodes, "--threads", threads)
        result = read_result(out)
        assert (result["nodes"], result["threads"]) == (nodes, nodes * threads)
        return result

    job = write("ample")
    first = run(job, 1, 1)
    assert first["beats"][0]["late"] > 0
    sweep = first["job"]["simulated_cells"] * first["job"]["steps"]
    assert first["effort"]["cell_steps"] <= 3 * sweep, "it recomputed twice with memory to spare"
    least = adhex_json("check", job)["least_memory"]
    tight = run(write("tight", f"memory_per_node = {least * 11 // 10}"), 1, 3)
    assert tight["effort"]["cell_steps"] > 1.2 * first["effort"]["cell_steps"]
    others = [run(job, 3, 2, "avx2"), run(job, 8, 1, "portable"), run(job, 2, 5, "avx512"), tight]
    others.append(run(write("saving", "save_every = 37"), 3, 1))
    for other in others:
        assert (other["digest"], other["receipt"]) == (first["digest"], first["receipt"])


def test_a_job_after_another_of_its_size_gives_the_same_bits(
    cluster: LastingCluster, tmp_path: Path
) -> None:
    """A, B, A on the same nodes, which use their memory again."""
    a, b = (write_job(tmp_path / f"job{seed}", seed=seed) for seed in range(2))
    results = [
        cluster.result(cluster.submit(job), tmp_path / f"out{i}") for i, job in enumerate([a, b, a])
    ]
    assert results[0]["digest"] == results[2]["digest"] != results[1]["digest"]


def test_the_gradient_matches_automatic_differentiation_in_jax(tmp_path: Path) -> None:
    size = ["28", "24", "24", "256"]
    write = [sys.executable, ROOT / "bench/peer_job.py", tmp_path, *size, "blocks = [3, 2, 2]"]
    subprocess.run(write, check=True)
    adhex("run", tmp_path / "job.toml", "--out", tmp_path / "out", "--nodes", 3, "--threads", 1)
    peer = [sys.executable, ROOT / "bench/peers/jax_gradient.py", "--save", tmp_path / "jax.npz"]
    options = ["--method", "element", "--devices", "1", "--runs", "1"]
    subprocess.run([*peer, *options, "--shape", *size[:3], "--steps", size[3]], check=True)
    theirs = np.load(tmp_path / "jax.npz")
    assert_close(read_result(tmp_path / "out")["loss"], theirs["loss"], 1e-12)
    for ours, name in ARRAYS.items():
        assert_close(np.load(tmp_path / f"out/{ours}.npy"), theirs[name], 1e-12)
