"""A plane front's potential, against the solid angle under which an electrode sees it."""

import adhex
import numpy as np
import pytest

SIGMA, BATH, RADIUS, SIDE, LENGTH = 0.3, 0.7, 0.5, 2.0, 12.0
ELECTRODES = np.array([[13.0, 1.0, 1.0], [7.0, 0.5, 3.0], [-2.0, 4.0, 1.0], [6.0, 1.0, 0.5]])


def run(spacing):
    along = np.arange(round(LENGTH / spacing) + 1) * spacing
    across = round(SIDE / spacing) + 1
    stimulus = {"lo": [0, 0, 0], "hi": [1.5, SIDE, SIDE], "duration": 1, "amplitude": 0.8}
    result = adhex.run(
        {
            "kind": "forward",
            "grid": {"shape": [len(along), across, across], "spacing": spacing},
            "time": {"dt": 0.0025, "steps": 4001, "trace_interval": 10},
            "tissue": {"sigma_l": SIGMA, "sigma_t": 0.1},
            "signals": {"positions": ELECTRODES},
            "beat": {"stimulus": stimulus, "receivers": np.outer(along, [1, 0, 0])},
        }
    )
    return along, result.traces()[:, -1], result.signals()[:, -1]


def dipole_layers(along, voltage, electrode):
    """Each slice is a layer of dipoles. Its solid angle is softened by the electrode's radius."""
    nodes, weights = np.polynomial.legendre.leggauss(40)
    x = electrode[0] - (along[1:] + along[:-1])[:, None, None] / 2
    y, z = (SIDE * (nodes + 1) / 2 - electrode[axis] for axis in (1, 2))
    slopes = x / (x**2 + y[:, None] ** 2 + z**2 + RADIUS**2) ** 1.5
    angles = slopes @ weights @ weights * SIDE**2 / 4
    return -100 * SIGMA / (4 * np.pi * BATH) * np.diff(voltage) @ angles


def test_it_converges_to_second_order_and_has_the_right_sign_and_size():
    errors = []
    for spacing in 0.25, 0.125, 0.0625:
        along, voltage, found = run(spacing)
        errors.append(abs(found - [dipole_layers(along, voltage, e) for e in ELECTRODES]).max())
    assert errors[2] < 1e-3 * abs(found).max()
    assert np.log2(np.divide(errors[:-1], errors[1:])) == pytest.approx(2, abs=0.2)

    # From ahead, the front is a square layer with a step of about 100 mV.
    way = ELECTRODES[0, 0] - along[np.argmax(voltage < 0.5)]
    angle = 4 * np.arcsin(SIDE**2 / (SIDE**2 + 4 * way**2))
    assert found[0] == pytest.approx(100 * SIGMA * angle / (4 * np.pi * BATH), rel=0.05)
