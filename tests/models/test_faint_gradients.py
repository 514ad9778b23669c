"""A conductivity that hardly matters has its gradient to 1e-12 of its own size."""

import numpy as np
import pytest
from harness import adhex
from model_jobs import assert_matches_reference, save, write


def plane_front(folder, shape, fibres):
    stimulus = {"lo": [0, 0, 0], "hi": [1, 9, 9], "duration": 2, "amplitude": 0.5}
    return {
        "kind": "gradient",
        "differentiate": ["sigma_l", "sigma_t"],
        "grid": {"shape": shape, "spacing": 0.25},
        "time": {"dt": 0.05, "steps": 600},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1, "fibres": fibres},
        "beat": [{"stimulus": [stimulus], "cotangent": save(folder, "ones", np.ones(shape))}],
    }


@pytest.mark.parametrize(
    ("shape", "fibres"),
    [
        ((20, 5, 3), [1, 1e-6, 0]),
        ((20, 5, 3), [-1, 1e-5, 1e-4]),
        ((20, 1, 1), [1, 0, 1e-7]),
        ((20, 5, 1), [1e-9, 0, 1]),
    ],
)
def test_it_matches_the_reference_and_the_tangent(shape, fibres, tmp_path):
    job = plane_front(tmp_path, shape, fibres)
    assert_matches_reference(tmp_path, job)
    sizes = [abs(np.load(path)).max() for path in (tmp_path / "blocks").glob("grad_*.npy")]
    assert min(sizes) < 1e-3 * max(sizes)
    adhex("verify", tmp_path / "job.json", "--threads", 1)


def test_it_follows_the_square_of_a_fibres_part_in_the_sheet(tmp_path):
    """Exactly, it is the other conductivity's gradient times that square, behind a plane front."""
    job = write(tmp_path, "job", plane_front(tmp_path, (20, 5, 1), [1e-9, 0, 1]))
    adhex("run", job, "--threads", 1, "--out", tmp_path / "out")
    along, across = (np.load(tmp_path / f"out/grad_sigma_{name}.npy") for name in "lt")
    np.testing.assert_allclose(along, 1e-18 * across, rtol=0, atol=1e-14 * abs(along).max())
