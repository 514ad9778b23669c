"""Between sparse electrodes a fit smooths its change. Its total variation is that of the levels
before the smoothing, which NumPy finds again from the fitted field."""

from pathlib import Path

import numpy as np
import pytest
from harness import read_result
from sheet import SHAPE, SPACING, Array, activation, electrodes, fitted, run, save, scored, sheet

EVERY = 6  # Cells between electrodes.


def total_variation(levels: Array) -> float:
    q = sum((np.diff(levels, axis=k, append=levels.take([-1], k)) / SPACING) ** 2 for k in (0, 1))
    return float(np.mean(np.sqrt(q + 0.003**2) - 0.003))


def before_smoothing(change: Array, width: float) -> Array:
    """Undoes four implicit steps of diffusion, which together have this deviation."""
    for _ in range(4):
        padded = np.pad(change, 1, mode="edge")
        around = padded[2:, 1:-1] + padded[:-2, 1:-1] + padded[1:-1, 2:] + padded[1:-1, :-2]
        change = change - width**2 / 8 * (around - 4 * change) / SPACING**2
    return change


@pytest.mark.parametrize("weight", [0.3, 3])
def test_the_loss_has_the_total_variation_of_the_levels(
    weight: float, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    x, y, _ = SPACING * np.indices(SHAPE)
    sigma = save(np.where(np.hypot(x - 7, y - 5) < 2, 0.1, 0.2))
    times = activation(sheet(tissue={"sigma_l": sigma, "sigma_t": sigma}))
    job = fitted(scored(electrodes(times, EVERY, 0)))
    job["fit"] |= {"regulariser": "total_variation", "smoothness": weight, "iterations": 25}
    out = run(job, "--threads=1")
    result = read_result(out)
    change = np.log(np.load(out / "sigma_l.npy")[..., 0] / 0.2)
    term = (result["loss"] - result["misfit"]) / weight
    levels = before_smoothing(change, EVERY * SPACING / 3)
    assert term == pytest.approx(total_variation(levels), rel=0.02)
    assert term > 1.05 * total_variation(change)
