"""Acoustic jobs leave out the cells that no source or no receiver can reach, and lose no bit."""

import os
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import adhex_json, read_result
from model_jobs import Job, assert_matches_reference, save, write

SPACING = 0.5
DOUBTS = ["coarse-grid", "coarse-step", "units", "unreached-tissue", "thin-tissue"]
SEEDS = int(os.environ.get("ADHEX_CONE_SEEDS", "6"))


def random_stimulus(random: Any, place: Any) -> Job:
    size = random.uniform(0.1, 1.5)
    ball = {"center": place.tolist(), "radius": size}
    box = {"lo": (place - size).tolist(), "hi": (place + size).tolist()}
    timing = {"start": 1e-4 * random.integers(4), "duration": 5e-4, "amplitude": 1.0}
    return (ball if random.random() < 0.5 else box) | timing


def random_job(folder: Path, seed: int) -> Job:
    """Its first beat's receivers are at the very edge of the sources' cone."""
    random = np.random.default_rng(seed)
    shape = random.permutation([random.integers(90, 140), 40, 1 if seed % 2 else 14])
    far = (shape - 1) * SPACING
    steps = int(random.integers(22, 40))
    beats = []
    for beat in range(2):
        source = random.uniform(0, 0.3, 3) * far
        way = far - source
        reach = min(4 * SPACING * (steps - 6) / way.sum(), 1) if beat == 0 else 0.2
        receivers = source + way * reach * random.uniform(0.85, 1, (3, 3))
        places = [source + way * random.uniform(0, 0.05) for _ in range(random.integers(1, 3))]
        beats.append(
            {
                "receivers": receivers.tolist(),
                "stimulus": [random_stimulus(random, place) for place in places],
                "cotangent": save(folder, f"cotangent{beat}", random.normal(size=(3, steps))),
            }
        )
    return {
        "kind": "gradient",
        "accept": DOUBTS,
        "differentiate": ["speed", "damping"],
        "grid": {
            "spacing": SPACING,
            "blocks": np.minimum(random.integers(1, 4, 3), shape).tolist(),
            "periodic": ((shape == 40) & (seed % 3 == 0)).tolist(),
        },
        "time": {"dt": 1e-4, "steps": steps, "round_steps": 1 + seed % 4},
        "model": {
            "name": "acoustic",
            "speed": save(folder, "speed", random.uniform(1200, 1800, shape)),
            "damping": save(folder, "damping", random.uniform(0, 500, shape)),
        },
        "beat": beats,
    }


@pytest.mark.parametrize("seed", range(SEEDS))
def test_the_cones_give_a_dense_runs_bits(seed: int, tmp_path: Path) -> None:
    job = random_job(tmp_path, seed)
    assert_matches_reference(tmp_path, job)
    found = read_result(tmp_path / "blocks")
    job["time"]["dense"] = True
    options = ["--nodes", 1, "--threads", 2, "--out", tmp_path / "dense"]
    dense = adhex_json("run", write(tmp_path, "dense", job), *options)
    assert found["digest"] == dense["digest"]
    assert found["computed_share"] < 0.8
    assert dense["computed_share"] == 1
