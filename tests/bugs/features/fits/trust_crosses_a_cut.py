"""A line of block, cut out of the mask, isolates a patch. No front enters it and nothing is
recorded in it, so its trust must be about 0. Another line has an open end, so the front goes
round it and all tissue activates. There the fit must be as good as with `coarse = false`, both
after 3 iterations and at its end. The control has `coarse = false`."""

import numpy as np
from cases.fits.common import electrodes, fit, log_error, main, noisy, pace, sheet
from cases.lab.common import CONTROL

SHAPE, SPACING = (184, 184, 1), 0.15


def cut_sheet(mask, duration):
    job = sheet(SHAPE, SPACING, {"sigma_l": 0.3, "sigma_t": 0.3}, [pace(7, 7)], duration)
    return job.replace(grid={"mask": mask}, time={"dt": None, "steps": None, "duration": duration})


def fitted(cluster, job, seen, **keys):
    table = {"bounds": {"scale": [0.3, 1.5]}} | ({"coarse": False} if CONTROL else {}) | keys
    return cluster.run(fit(job, [seen], {"sigma_l": 0.25, "sigma_t": 0.25}, **table))


def rows_of(truth, count, seed):
    rows = electrodes(truth, SPACING, count, 0.5, seed)
    return rows[np.isfinite(rows[:, 3])]


def closed_cut(cluster):
    mask, patch = np.ones(SHAPE, bool), np.zeros(SHAPE, bool)
    mask[90:130, 90:130] = False
    mask[92:128, 92:128] = patch[92:128, 92:128] = True
    job = cut_sheet(mask, 80)
    truth = cluster.run(job).activation(0)
    for seed in 0, 1:
        result = fitted(cluster, job, rows_of(truth, 1000, seed))
        assert np.isnan(result.activation(0)[patch]).all()
        trust = result["trust"][patch]
        yield (
            trust.max() < 0.1,
            (
                f"in a patch that never activates, trust is {trust.min():.2f} to "
                f"{trust.max():.2f}, and 0.5 or more in "
                f"{np.mean(trust >= 0.5):.0%} of it ({result.info['verdict'].split(':')[0]})"
            ),
        )


def open_cut(cluster):
    mask = np.ones(SHAPE, bool)
    mask[90:92, :130] = False
    job = cut_sheet(mask, 110)
    truth = cluster.run(job).activation(0)
    assert np.isfinite(truth[mask]).all()
    for name, seen, keys in (
        ("3 iterations on a map", noisy(truth, 0.2), {"iterations": 3}),
        ("a whole fit to electrodes", rows_of(truth, 300, 1), {}),
    ):
        found, fine = (
            fitted(cluster, job, seen, **keys),
            fitted(cluster, job, seen, coarse=False, **keys),
        )
        error, fine_error = (log_error(result["sigma_l"][mask], 0.3) for result in (found, fine))
        loss = found.info["loss"] / fine.info["loss"]
        yield (
            error < min(fine_error + 0.01, 0.05) and loss < 1.03,
            (
                f"beside an open cut, after {name}, the field's error is {error:.3f} "
                f"({fine_error:.3f} with coarse = false), "
                f"at {loss:.2f} times that loss"
            ),
        )


def findings(cluster):
    yield from closed_cut(cluster)
    yield from open_cut(cluster)


main(findings)
