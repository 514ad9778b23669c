"""What a fit sets aside, holds out and says of itself, through the real program."""

import csv
import json
from pathlib import Path
from typing import Any

import nibabel
import numpy as np
import pytest
from harness import adhex, read_result

SHAPE, SPACING = (32, 32, 1), 0.4
PACING = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
Job = dict[str, Any]


def run(folder: Path, name: str, beat: Job, fit: Job | None = None, code: int = 0) -> Any:
    """A uniform sheet: forward, or with `fit` as a fit."""
    job: Job = {
        "kind": "forward",
        "grid": {"shape": SHAPE, "spacing": SPACING, "origin": [0, 0, 0], "blocks": [3, 2, 1]},
        "time": {"dt": 0.05, "steps": 900},
        "tissue": {"sigma_l": 0.4, "sigma_t": 0.4},
        "beat": [{"stimulus": [PACING]} | beat],
    }
    if fit is not None:
        job |= {
            "kind": "fit",
            "fit": {"parameters": ["scale"], "bounds": {"scale": [0.1, 2]}} | fit,
        }
    file = folder / f"{name}.json"
    file.write_text(json.dumps(job))
    done = adhex("run", file, "--out", folder / name, "--nodes", 1, "--threads", 1, code=code)
    return done.stderr if code else read_result(folder / name)


def saved(folder: Path, array: Any) -> Job:
    np.save(folder / "recorded.npy", array)
    return {"observed": "recorded.npy", "offset": "fit"}


def residuals(result: Path) -> list[dict[str, str]]:
    return list(csv.DictReader((result / "residuals_0.csv").read_text().splitlines()))


def as_electrodes(times: Any) -> Any:
    i, j = np.indices(SHAPE[:2])[:, ::2, ::2].reshape(2, -1)
    return np.column_stack([i * SPACING, j * SPACING, 0 * i, times[i, j, 0]])


@pytest.fixture(scope="module")
def truth(tmp_path_factory: pytest.TempPathFactory) -> Any:
    folder = tmp_path_factory.mktemp("truth")
    assert run(folder, "truth", {})["unactivated"] == 0
    return np.load(folder / "truth/activation_0.npy")


@pytest.fixture
def times(truth: Any) -> Any:
    return truth + np.random.default_rng(0).normal(7, 0.2, SHAPE)


def test_late_electrodes_are_listed_and_make_no_scar(tmp_path: Path, times: Any) -> None:
    rows = as_electrodes(times)
    rows[[40, 137, 138], 3] += 20
    result = run(tmp_path, "fit", saved(tmp_path, rows), {})
    assert result["beats"][0]["set_aside"] == [41, 138, 139]
    assert result["verdict"].startswith("Converged")
    np.testing.assert_allclose(np.load(tmp_path / "fit/sigma_l.npy"), 0.4, rtol=0.15)

    table = residuals(tmp_path / "fit")
    assert [int(row["electrode"]) for row in table] == list(range(1, len(rows) + 1))
    assert [table[i]["role"] for i in (0, 40, 41)] == ["left out", "set aside", "fitted"]
    simulated = as_electrodes(np.load(tmp_path / "fit/activation_0.npy"))[:, 3]
    expected = simulated + result["beats"][0]["offset"] - rows[:, 3]
    np.testing.assert_allclose([float(row["residual"]) for row in table], expected, atol=1e-9)
    fitted = expected[[row["role"] == "fitted" for row in table]]
    assert result["misfit"] == pytest.approx(np.mean(fitted**2) / 2, rel=1e-9)


def test_late_pixels_are_listed_unless_screening_is_off(tmp_path: Path, times: Any) -> None:
    times[10, 15, 0] += 20  # At a corner of four blocks.
    beat = saved(tmp_path, times)
    assert run(tmp_path, "on", beat, {"iterations": 0})["beats"][0]["set_aside"] == [[10, 15, 0]]
    plain = run(tmp_path, "off", beat, {"iterations": 0, "screen": False, "pinned": True})
    assert plain["beats"][0]["set_aside"] == []
    assert plain["misfit"] == run(tmp_path, "forward", beat)["loss"]


@pytest.mark.parametrize("region", [False, True])
def test_times_at_a_stimulus_change_no_bit(tmp_path: Path, times: Any, region: bool) -> None:
    distance = SPACING * np.hypot(*np.indices(SHAPE)[:2])
    np.save(tmp_path / "region.npy", distance <= 1.5)
    stimulus = {"region": "region.npy", "duration": 2, "amplitude": 0.5} if region else PACING
    digests = set()
    for artefact in 0, 5:
        beat = saved(tmp_path, times + artefact * (distance < 1.8)) | {"stimulus": [stimulus]}
        digests.add(run(tmp_path, str(artefact), beat, {"iterations": 2})["digest"])
    assert len(digests) == 1


def test_times_that_all_lie_at_a_stimulus_are_refused(tmp_path: Path, times: Any) -> None:
    beat = saved(tmp_path, as_electrodes(times)[:2]) | {"offset": 0}
    assert "fit.screen = false" in run(tmp_path, "fit", beat, {}, code=2)


def test_a_pattern_is_not_called_converged(tmp_path: Path, times: Any) -> None:
    """With one region, the fit can only miss the ripple."""
    np.save(tmp_path / "one.npy", np.ones(SHAPE))
    verdicts = []
    for ripple in 0, 0.4:
        beat = saved(tmp_path, times + ripple * np.sin(np.indices(SHAPE)[1] / 2))
        verdicts.append(run(tmp_path, str(ripple), beat, {"regions": "one.npy"})["verdict"])
    assert "pattern" not in verdicts[0]
    assert verdicts[1].startswith("Stopped")
    assert "has a pattern" in verdicts[1]


def held_out(folder: Path, name: str, beat: Job, **keys: Any) -> Any:
    result = run(folder, name, beat, {"iterations": 0, "held_out": 0.3} | keys)
    return result, np.load(folder / name / "held_out_0.npy")[:, :, 0] == 1


def in_whole_squares(cells: Any, width: int) -> bool:
    squares = cells[8:].reshape(-1, width, SHAPE[1] // width, width)  # Clear of the stimulus.
    return bool(cells.any() and (squares.all((1, 3)) == squares.any((1, 3))).all())


def test_a_hold_out_follows_its_seed_and_patch(tmp_path: Path, times: Any, truth: Any) -> None:
    beat = saved(tmp_path, times)
    result, first = held_out(tmp_path, "first", beat, pinned=True)
    error = (truth + result["beats"][0]["offset"] - times)[first]
    assert result["beats"][0]["held_out_rms"] == pytest.approx(np.sqrt(np.mean(error**2)), rel=1e-4)
    listed = [row for row in residuals(tmp_path / "first") if row["role"] == "held out"]
    assert [[int(row["i"]), int(row["j"])] for row in listed] == np.argwhere(first).tolist()
    assert np.mean(first != held_out(tmp_path, "second", beat, held_out_seed=1)[1]) > 0.3
    assert not in_whole_squares(first, 8)
    assert in_whole_squares(held_out(tmp_path, "patches", beat, held_out_patch=3.2)[1], 8)


def test_a_coarse_maps_pixels_are_held_out_whole(tmp_path: Path, times: Any) -> None:
    affine = np.diag([4 * SPACING] * 3 + [1])
    affine[:2, 3] = 1.5 * SPACING
    image = nibabel.Nifti1Image(times.reshape(8, 4, 8, 4, 1).mean((1, 3)), affine)  # type: ignore[no-untyped-call]
    image.to_filename(tmp_path / "coarse.nii")
    assert in_whole_squares(held_out(tmp_path, "fit", {"observed": "coarse.nii"})[1], 4)
    assert len(residuals(tmp_path / "fit")) == 63  # One pixel lies under the stimulus.
