"""Near a fit a gradient keeps its bound, and is run again densely only if it must be.

ADHEX_NEAR_FITS=FIRST-LAST asks for other seeds.
"""

import os
from pathlib import Path

import numpy as np
import pytest
from near_fits import NearFit
from random_hearts import Keys
from test_sleeping import SIZE, Run, dense, near_dense, strip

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
    assert near_dense(tmp_path, job).info["dense_reruns"] == reruns
