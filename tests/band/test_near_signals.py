"""Gradients of recorded signals keep their bounds near a fit, and for any lead field.

ADHEX_NEAR_FITS=FIRST-LAST asks for other seeds.
"""

import os
from pathlib import Path

import numpy as np
import pytest
from random_hearts import Keys
from test_sleeping import Run, dense, error, strip

FIRST, LAST = map(int, os.environ.get("ADHEX_NEAR_FITS", "0-11").split("-"))
SHAPE, SPACING = [96, 20, 1], 0.25


def leads(kind: int, random: np.random.Generator, folder: Path) -> Keys:
    places = random.normal(size=(9, 3)) * random.choice([5, 35, 400])
    if kind == 0:
        names = ["RA", "LA", "LL", *(f"V{i}" for i in range(1, 7))]
        return {"positions": places.tolist(), "names": names, "leads": "12-lead"}
    if kind == 1:
        return {"positions": places[:3].tolist()}
    if kind == 2:  # A bipolar lead, whose electrodes' fields nearly cancel.
        pair = places[0] + random.normal(size=(2, 3))
        return {"positions": pair.tolist(), "leads": [["1", "2"]]}
    away = SPACING * np.indices(SHAPE) - places[0].reshape(3, 1, 1, 1)
    np.save(folder / "z.npy", random.choice([0, 1, -100]) + ((away**2).sum(0) + 0.25) ** -0.5)
    return {"lead_fields": ["z.npy"]}


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_a_random_one_keeps_its_bounds(seed: int, tmp_path: Path) -> None:
    random = np.random.default_rng(seed)
    job = strip(
        grid={"shape": SHAPE, "spacing": SPACING, "blocks": [int(random.integers(1, 4)), 1, 1]},
        time={"steps": int(random.choice([500, 1500])), "trace_interval": 1},
        tissue={"fibres": [1, random.random(), 0]},
        signals=leads(seed % 4, random, tmp_path),
        differentiate=["sigma_l", "sigma_t", "tau_in"],
    )
    beat = {"stimulus": job["beat"][0]["stimulus"]}
    truth = Run(tmp_path, dense(job) | {"kind": "forward", "beat": [beat]}).arrays["signals_0"]
    residual = random.choice(
        [0.3, 0.05, 10 ** random.uniform(-4, -1), 10 ** random.uniform(-9, -4)]
    )
    pattern = random.normal(size=truth.shape) * truth.std() if seed % 3 else np.roll(truth, 3, 1)
    np.save(tmp_path / "ecg.npy", truth + residual * pattern)
    beat |= {"observed_signals": "ecg.npy", "signal_smoothing": int(random.choice([0, 0, 4]))}
    job["beat"] = [beat | ({"signal_gain": "fit", "signal_weight": 0.3} if seed % 5 < 2 else {})]

    run = Run(tmp_path, job, "--nodes", 2, "--threads", 1)
    recut = dense(job) | {"grid": job["grid"] | {"blocks": [5, 2, 1]}}
    for other in Run(tmp_path, job, "--reference"), Run(tmp_path, recut):
        errors = {name: error(run.arrays[name], values) for name, values in other.arrays.items()}
        errors["loss"] = abs(run.info["loss"] / other.info["loss"] - 1)
        print(f"residual {residual:.1e}, off by {max(errors.values()):.1e}")
        assert max(errors.values()) <= 1e-12, errors
        assert errors["signals_0"] == 0


@pytest.mark.parametrize("constants", [(1, 0), (-1, 1)])
def test_each_piece_of_tissue_may_have_a_constant_of_its_own(
    constants: tuple[int, int], tmp_path: Path
) -> None:
    x, y, _ = np.indices(SHAPE)
    np.save(tmp_path / "mask.npy", x != 40)
    np.save(tmp_path / "z.npy", np.where(x < 40, *constants) + 1 / np.hypot(x - 200, y + 1600))
    job = strip(
        grid={"shape": SHAPE, "spacing": SPACING, "mask": "mask.npy", "blocks": [3, 1, 1]},
        time={"steps": 1000, "trace_interval": 1},
        signals={"lead_fields": ["z.npy"]},
    )
    beat = {"stimulus": job["beat"][0]["stimulus"]}
    truth = Run(tmp_path, job | {"kind": "forward", "beat": [beat]}).arrays["signals_0"]
    np.save(tmp_path / "ecg.npy", np.random.default_rng(0).normal(truth, 0.05 * truth.std()))
    job["beat"] = [beat | {"observed_signals": "ecg.npy"}]
    run, reference = Run(tmp_path, job), Run(tmp_path, job, "--reference")
    assert error(run.arrays["grad_sigma_l"], reference.arrays["grad_sigma_l"]) <= 1e-12
