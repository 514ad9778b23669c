"""Maps and gradients keep their bound where a stimulus only just captures, or a front only just
passes."""

import numpy as np
import pytest
from test_sleeping import Run, dense, error, near_dense, strip


def sheet(amplitude, radius=0.7, length=160, steps=2400):
    site = {"center": [2, 2, 0], "radius": radius, "duration": 2, "amplitude": amplitude}
    return strip(
        kind="forward",
        accept=["all"],
        grid={"shape": [length, 24, 1], "blocks": [2, 1, 1]},
        time={"dt": 0.04, "steps": steps},
        tissue={"sigma_t": 0.15, "fibres": [2, 1, 0]},
        beat=[{"stimulus": [site]}],
    )


def scored(job, *scores):
    return job | {"kind": "gradient", "beat": [job["beat"][0] | score for score in scores]}


def only_just_passing(folder, job_of, fails, passes):
    for _ in range(28):
        middle = (fails + passes) / 2
        if np.isfinite(Run(folder, job_of(middle)).times[80]).any():
            passes = middle
        else:
            fails = middle
    return job_of(passes)


def assert_map_is_near_dense(folder, job):
    full = Run(folder, dense(job))
    assert error(Run(folder, job).times, full.times) <= 1e-12
    assert Run(folder, job, "--reference").info["dense_reruns"] == 1


def test_the_map_at_the_threshold_of_capture(tmp_path):
    assert_map_is_near_dense(tmp_path, only_just_passing(tmp_path, sheet, 0.3, 0.33))


def test_the_map_at_the_threshold_of_block(tmp_path):
    x = np.indices((130, 8, 1))[0]
    sigma = 0.3 + 0.03 * np.random.default_rng(50).random(x.shape)

    def scarred(factor):
        np.save(tmp_path / "sigma.npy", sigma * np.where((x > 70) & (x < 75), factor, 1))
        return strip(
            kind="forward",
            accept=["all"],
            model={"name": "mitchell-schaeffer", "tau_close": 50},
            grid={"shape": x.shape},
            time={"dt": 0.04, "steps": 4500},
            tissue={"sigma_l": "sigma.npy", "sigma_t": "sigma.npy"},
            beat=[{"stimulus": strip()["beat"][0]["stimulus"]}],
        )

    assert_map_is_near_dense(tmp_path, only_just_passing(tmp_path, scarred, 0.025, 0.035))


@pytest.mark.parametrize(
    ("radius", "amplitude"), [(0.35, 1.078), (0.7, 0.3174), (0.7, 0.3196), (2, 0.09235)]
)
def test_a_gradient_a_few_percent_above_that_of_capture(radius, amplitude, tmp_path):
    job = sheet(amplitude, radius)
    times = Run(tmp_path, job).times
    np.save(tmp_path / "map.npy", np.random.default_rng(3).normal(times, 0.3))
    near_dense(tmp_path, scored(job, {"observed": "map.npy"}))


@pytest.mark.parametrize(("radius", "amplitude"), [(0.7, 0.5), (2, 0.15), (2, 0.5)])
def test_a_sound_stimulus_needs_no_rerun(radius, amplitude, tmp_path):
    job = sheet(amplitude, radius)
    np.save(tmp_path / "map.npy", np.random.default_rng(3).normal(Run(tmp_path, job).times, 1))
    assert near_dense(tmp_path, scored(job, {"observed": "map.npy"})).info["dense_reruns"] == 0


def test_beats_whose_tiles_all_stay_awake_still_round(tmp_path):
    job = sheet(0.5, length=48, steps=450)
    assert Run(tmp_path, job).share == 1
    cancelling = scored(job, {"cotangent": 1}, {"cotangent": -1.00001})
    for run in near_dense(tmp_path, cancelling), Run(tmp_path, cancelling, "--reference"):
        assert run.info["dense_reruns"] == 2
