"""The step limit of nodal quadrature, against the eigenvalues of an assembled element."""

import itertools

import numpy as np
import pytest
from harness import adhex_json
from model_jobs import write

CORNERS = np.array(list(itertools.product((0, 1), repeat=3)))
ALONG, ACROSS = 0.3, 0.01


def assembled_limit(fibre, spacing):
    fibre = np.array(fibre) / np.linalg.norm(fibre)
    diffusivity = (ACROSS * np.eye(3) + (ALONG - ACROSS) * np.outer(fibre, fibre)) / 1.4
    stiffness = np.zeros((8, 8))
    for point in CORNERS:
        same = point == CORNERS
        on_edge = np.stack([np.delete(same, axis, 1).all(1) for axis in range(3)], 1)
        slopes = on_edge * (2 * CORNERS - 1) / spacing
        stiffness += slopes @ diffusivity @ slopes.T
    return 2 / (np.linalg.eigvalsh(stiffness)[-1] + 0.87 / 0.3)


def stated_limit(folder, fibre, spacing, beat=None, **keys):
    stimulus = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    job = {
        "kind": "forward",
        "grid": {"shape": [24, 24, 4], "spacing": spacing, "quadrature": "nodal"},
        "time": {"duration": 25},
        "tissue": {"sigma_l": ALONG, "sigma_t": ACROSS, "fibres": fibre},
        "beat": [{"stimulus": [stimulus | {"pinned": True}]} | (beat or {})],
    }
    return adhex_json("check", write(folder, "job", job | keys))["stability_limit"]


@pytest.mark.parametrize("spacing", [[0.1, 0.1, 0.1], [0.1, 0.11, 0.09], [0.1, 0.1, 0.06]], ids=str)
def test_the_limit_is_the_elements_and_a_fits_that_of_the_worst_fibres(spacing, tmp_path):
    for fibre in [1, 1, 1], [1, -2, 1.5], [0, 0, 1]:
        expected = assembled_limit(fibre, spacing)
        assert stated_limit(tmp_path, fibre, spacing) == pytest.approx(expected, rel=1e-9)

    fibres = [*np.random.default_rng(0).normal(size=(2000, 3)), *np.eye(3)]
    worst = min(assembled_limit(fibre, spacing) for fibre in fibres)
    np.save(tmp_path / "times.npy", 0.4 * np.linalg.norm(np.indices((24, 24, 4)), axis=0))
    fit = {"kind": "fit", "fit": {"parameters": ["fibres"]}}
    stated = stated_limit(tmp_path, [1, 0, 0], spacing, {"observed": "times.npy"}, **fit)
    assert 0.99 * worst < stated <= worst * (1 + 1e-9)
