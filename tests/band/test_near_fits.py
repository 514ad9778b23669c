"""Near a fit a gradient keeps its bound, and is run again densely only if it must be.

ADHEX_NEAR_FITS=FIRST-LAST asks for other seeds.
"""

import os
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from near_fits import NearFit
from random_hearts import Keys
from test_sleeping import SIZE, Run, dense, estimated, near_dense, runs_once_with_dense_bits, strip

FIRST, LAST = map(int, os.environ.get("ADHEX_NEAR_FITS", "0-11").split("-"))
CRAWLING = 5236  # Its front nearly fails in a scar, where one time is off by 3e-13 ms.


@pytest.mark.parametrize("seed", [*range(FIRST, LAST + 1), CRAWLING])
def test_a_random_one_keeps_its_bound(seed: int, tmp_path: Path) -> None:
    fit = NearFit(seed, SIZE, tmp_path)
    truth = Run(tmp_path, dense(fit.job)).arrays
    maps = [truth[f"activation_{beat}"] for beat in range(len(truth))]
    if any(np.isnan(times).all() for times in maps):
        pytest.skip("no stimulus captures")
    job = fit.scored(maps)
    run = near_dense(tmp_path, job, "--nodes", 2, "--threads", 1)
    if seed % 2:  # The reference takes long over a random heart.
        reference = Run(tmp_path, job, "--reference")
        assert (reference.share, reference.info["dense_reruns"]) == (
            run.share,
            run.info["dense_reruns"],
        )


def with_noise(folder: Path, noise: float, form: str) -> Keys:
    """A sheet whose front travels for 100 ms."""
    job = strip(grid={"shape": [200, 48, 1]}, time={"steps": 2000}, tissue={"fibres": [2, 1, 0]})
    times = Run(folder, job | {"kind": "forward"}).times
    residual = noise * np.random.default_rng(0).normal(size=times.shape)
    cells = np.argwhere(~np.isnan(times))[::37]
    key, values = {
        "map": ("observed", times + residual),
        "electrodes": ("observed", np.c_[0.2 * cells, (times + residual)[tuple(cells.T)]]),
        "cotangent": ("cotangent", residual),
    }[form]
    np.save(folder / "score.npy", values)
    return job | {"beat": [{"stimulus": job["beat"][0]["stimulus"], key: "score.npy"}]}


@pytest.mark.parametrize("form", ["map", "electrodes", "cotangent"])
def test_a_noise_of_a_third_of_a_ms_needs_no_rerun(form: str, tmp_path: Path) -> None:
    job = with_noise(tmp_path, 0.3, form)
    for run in near_dense(tmp_path, job), Run(tmp_path, job, "--reference"):
        assert run.info["dense_reruns"] == 0
        assert run.share < 0.8


@pytest.mark.parametrize(("unevenness", "reruns"), [(0, 1), (0.01, 0)])
def test_cells_across_a_plane_front_may_all_round_alike(
    unevenness: float, reruns: int, tmp_path: Path
) -> None:
    """Their errors then add up, while their noises cancel."""
    random, shape = np.random.default_rng(0), [120, 16, 12]
    np.save(tmp_path / "sigma_l.npy", 0.3 * (1 + unevenness * random.random(shape)))
    job = strip(grid={"shape": shape}, time={"steps": 1300}, tissue={"sigma_l": "sigma_l.npy"})
    beat = {"stimulus": [{"lo": [0, 0, 0], "hi": [2, 9, 9], "duration": 2, "amplitude": 0.5}]}
    times = Run(tmp_path, job | {"kind": "forward", "beat": [beat]}).times
    np.save(tmp_path / "times.npy", times + 0.2 * random.normal(size=shape))
    job |= {"differentiate": ["sigma_l"], "beat": [beat | {"observed": "times.npy"}]}
    runs_once_with_dense_bits(tmp_path, job)
    assert near_dense(tmp_path, estimated(job)).info["dense_reruns"] == reruns


def with_a_quiet_part(folder: Path, job: Keys, part: Any, weight: float, noise: float) -> Keys:
    """The recordings are the job's own times in that part, and noisy elsewhere."""
    times = Run(folder, dense(job) | {"kind": "forward"}).times
    residual = noise * np.random.default_rng(0).normal(size=times.shape) * ~part
    np.save(folder / "times.npy", times + residual)
    np.save(folder / "weights.npy", np.where(part, weight, 1.0))
    score = {"observed": "times.npy", "weights": "weights.npy", "offset": 0}
    return job | {"beat": [{"stimulus": job["beat"][0]["stimulus"]} | score]}


def two_lanes(folder: Path, mask: Any, scale: Any) -> Keys:
    """A plane front enters both."""
    sigma = scale * 0.3 * (1 + 0.1 * np.random.default_rng(1).random(mask.shape))
    np.save(folder / "mask.npy", mask)
    np.save(folder / "sigma.npy", sigma)
    stimulus = {"lo": [0, 0, 0], "hi": [2, 99, 99], "duration": 2, "amplitude": 0.5}
    return strip(
        grid={"shape": mask.shape, "mask": "mask.npy", "blocks": [1, 1, 1]},
        time={"steps": 1600},
        tissue={"sigma_l": "sigma.npy", "sigma_t": "sigma.npy"},
        beat=[{"stimulus": [stimulus]}],
        differentiate=["sigma_l"],
    )


def test_a_front_crawls_in_a_scar_beside_a_wide_one(tmp_path: Path) -> None:
    """The error peaks in the scar, and the gradient elsewhere."""
    x, y, _ = np.indices((200, 48, 1))
    scar = (x > 40) & (y < 8)
    job = two_lanes(tmp_path, np.ones(x.shape), np.where(scar, np.where(y < 4, 0.02, 1e-6), 1))
    job = with_a_quiet_part(tmp_path, job, scar, 30, 2)
    runs_once_with_dense_bits(tmp_path, job)
    job = estimated(job)
    for run in near_dense(tmp_path, job), Run(tmp_path, job, "--reference"):
        assert run.info["dense_reruns"] == 1


def test_a_front_squeezes_through_a_gap_beside_a_wide_one(tmp_path: Path) -> None:
    x, y, _ = np.indices((170, 64, 1))
    gaps = (y // 2 == 16) | ((x < 60) & (y >= 2) & (y < 32))
    job = with_a_quiet_part(tmp_path, two_lanes(tmp_path, ~gaps, 1), y < 32, 30, 6)
    for run in near_dense(tmp_path, job), Run(tmp_path, job, "--reference"):
        assert run.info["dense_reruns"] == 1


def test_a_sum_of_times_may_cancel_though_its_gradient_does_not(tmp_path: Path) -> None:
    job = strip(tissue={"fibres": [3, 1, 0]})
    times = np.nan_to_num(Run(tmp_path, job | {"kind": "forward"}).times)
    noise = np.random.default_rng(0).normal(size=times.shape) * (times > 0)
    cotangent = noise - times * (1 - 1e-7) * np.sum(noise * times) / np.sum(times**2)
    np.save(tmp_path / "cotangent.npy", cotangent)
    job["beat"] = [job["beat"][0] | {"cotangent": "cotangent.npy"}]
    runs_once_with_dense_bits(tmp_path, job)
    job = estimated(job)
    for run in near_dense(tmp_path, job), Run(tmp_path, job, "--reference"):
        assert run.info["dense_reruns"] == 1


@pytest.mark.parametrize("seed", [9119, 9124])
def test_a_rerun_of_beats_that_cancel_keeps_its_bound(seed: int, tmp_path: Path) -> None:
    test_a_random_one_keeps_its_bound(seed, tmp_path)


@pytest.mark.parametrize(("blocks", "round_steps"), [(3, 4), (1, 3), (2, 6)])
def test_a_rerun_has_the_bits_of_the_dense_job(
    blocks: int, round_steps: int, tmp_path: Path
) -> None:
    """Tiles suit neither even cuts into these blocks, nor rounds of 3 or 6 steps."""
    job = with_noise(tmp_path, 1e-9, "map")
    job["grid"] |= {"blocks": [blocks, 1, 1]}
    job["time"] |= {"round_steps": round_steps}
    job["beat"].append(job["beat"][0] | {"offset": 1})
    job["beat"][0] |= {"offset": -1}
    rerun, full = Run(tmp_path, job).info, Run(tmp_path, dense(job)).info
    assert (rerun["dense_reruns"], rerun["digest"]) == (2, full["digest"])
