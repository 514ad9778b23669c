"""The gradient by a source's place and time is exact, and its bits depend on the job alone."""

import copy
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import adhex, adhex_json, read_result
from sheet import Array, Keys, pace, save, write


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def source(*center: float, **keys: Any) -> Keys:
    return pace(center, **{"radius": 1.1, "pinned": False} | keys)


def uneven(
    shape: tuple[int, int, int], beats: list[list[Keys]], duration: float, **grid: Any
) -> Keys:
    random = np.random.default_rng(3)
    times = 0.4 * np.linalg.norm(np.indices(shape), axis=0)
    return {
        "kind": "gradient",
        "grid": {"shape": shape, "spacing": 0.3} | grid,
        "time": {"duration": duration},
        "tissue": {
            "sigma_l": save(random.uniform(0.2, 0.3, shape)),
            "sigma_t": 0.12,
            "fibres": [0.8, 0.5, 0.2],
        },
        "beat": [{"stimulus": stimuli, "observed": save(times)} for stimuli in beats],
    }


def sheet_of_three_beats() -> Keys:
    """Sources that overlap, enter by an edge and by a corner, and lie just beyond an edge."""
    beats = [
        [source(2.03, 3.1, 0, start=0.1), pace((7, 7, 0)), source(3.2, 3.9, 0, start=1.37)],
        [source(-3.1, 2.2, 0, speed=0.4, start=0.6), source(11.9, 10.3, 0, speed=0.5)],
        [source(4.1, -0.13, 0, speed=0.45, start=0.3)],
    ]
    return uneven((30, 27, 1), beats, 14, blocks=[3, 2, 1])


def holed_slab() -> Keys:
    """One source lies on the corner of eight blocks."""
    mask = np.ones((22, 18, 8), bool)
    mask[8:10, 5:8, :5] = False
    beats = [[source(3.16, 2.52, 1.07, radius=1.4)]]
    return uneven(mask.shape, beats, 9, blocks=[2, 2, 2], mask=save(mask))


def entered_slab() -> Keys:
    return uneven((22, 18, 6), [[source(-1.5, 4.4, 0.7, speed=0.4, start=1)]], 9, blocks=[2, 2, 2])


def ring() -> Keys:
    beats = [[source(0.4, 2.1, 0, start=0.5, radius=1.5)]]
    return uneven((24, 14, 1), beats, 9, blocks=[2, 1, 1], periodic=[True, False, False])


def sleeping_strip() -> Keys:
    """The second source wakes its own tiles, and the third's front enters."""
    beats = [
        [source(3.1, 2.2, 0), source(110.2, 2.5, 0, start=21.3)],
        [source(-0.2, 2.1, 0, speed=0.4), source(90.2, 2.5, 0, start=8.3)],
    ]
    return uneven((400, 16, 1), beats, 60, blocks=[5, 1, 1])


JOBS = [sheet_of_three_beats, holed_slab, entered_slab, ring, sleeping_strip]


def run(job: Keys, *how: object) -> Any:
    out = Path(f"out{len(list(Path().glob('out*')))}")
    adhex("run", write(job), "--out", out, *(how or ("--threads", 1)))
    return read_result(out)


def slopes(result: Any) -> Array:
    """For each source: by its centre, its start, its speed and its radius."""
    found = [one["gradient"] for beat in result["beats"] for one in beat["sources"]]
    return np.array([[*by["center"], by["start"], by["speed"], by["radius"]] for by in found])


def assert_close(found: Array, wanted: Array) -> None:
    assert abs(wanted).max() > 0
    assert abs(found - wanted).max() <= 1e-12 * abs(wanted).max()


@pytest.mark.parametrize("make", JOBS)
def test_the_gradient_is_the_references_on_any_machines(make: Any) -> None:
    job = make()
    one, three = run(job), run(job, "--nodes", 3, "--threads", 2)
    assert (one["digest"], one["beats"]) == (three["digest"], three["beats"])
    assert_close(slopes(one), slopes(run(job, "--reference")))


@pytest.mark.parametrize("make", JOBS)
def test_verify_covers_the_sources(make: Any) -> None:
    checks = adhex_json("verify", write(make()))["checks"]
    assert len(checks) >= 5
    assert all(check["passed"] for check in checks)


def test_sleeping_tiles_change_the_gradient_by_less_than_the_bound() -> None:
    job = sleeping_strip()
    banded, dense = run(job), run(job | {"time": job["time"] | {"dense": True}})
    assert banded["computed_share"] < 0.9
    assert (banded["dense_reruns"], dense["computed_share"]) == (0, 1)
    assert_close(slopes(banded), slopes(dense))


def test_each_slope_is_that_of_the_loss() -> None:
    job, step = sheet_of_three_beats(), 1e-6
    result = run(job, "--reference")
    places = [
        (b, one["stimulus"]) for b, beat in enumerate(result["beats"]) for one in beat["sources"]
    ]

    def loss(beat: int, stimulus: int, key: str, change: Any) -> float:
        moved = copy.deepcopy(job) | {"kind": "forward"}
        keys = moved["beat"][beat]["stimulus"][stimulus]
        keys[key] = np.add(keys.get(key, 0), change).tolist()
        return float(run(moved, "--reference")["loss"])

    moves = {
        0: ("center", np.eye(3)[0]),
        1: ("center", np.eye(3)[1]),
        3: ("start", 1),
        4: ("speed", 1),
        5: ("radius", 1),
    }
    for (beat, stimulus), found in zip(places, slopes(result), strict=True):
        for number, (key, way) in moves.items():
            if key == "speed" and beat == 0:
                assert found[number] == 0
                continue
            up, down = (loss(beat, stimulus, key, sign * step * way) for sign in (1, -1))
            assert found[number] == pytest.approx((up - down) / (2 * step), rel=1e-5)


def test_a_source_paces_nearly_as_its_sphere_does() -> None:
    job = uneven((30, 27, 1), [[pace((4, 4, 0), start=1)]], 25) | {"kind": "forward"}
    smooth = copy.deepcopy(job)
    smooth["beat"][0]["stimulus"][0]["pinned"] = False
    assert "sources" not in run(job)["beats"][0]
    run(smooth)
    change = np.load("out1/activation_0.npy") - np.load("out0/activation_0.npy")
    assert 0 < np.sqrt(np.mean(change**2)) < 0.1
