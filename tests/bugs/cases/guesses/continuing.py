"""What the cases on continued fits share."""

from cases.fits.common import fit, noisy, pace, sheet

SHAPE = (40, 32, 1)
GUESS = {"sigma_l": 0.2, "sigma_t": 0.15, "fibres": [1, 0, 0]}
LIMITS = {"scale": [0.1, 2], "sigma_l": [0.03, 0.5], "sigma_t": [0.03, 0.5]}


def fits(cluster):
    """A function that makes fits of the named parameters to two beats."""
    tissue = {"sigma_l": 0.3, "sigma_t": 0.12, "fibres": [1, 0.6, 0]}
    job = sheet(SHAPE, 0.25, tissue, [pace(2, 2), pace(8, 2)], 70)
    truth = cluster.run(job)
    times = [noisy(truth.activation(beat), 0.1, beat) for beat in (0, 1)]

    def of(*names, guess=GUESS, **table):
        bounds = {name: LIMITS[name] for name in names if name != "fibres"}
        return fit(job, times, guess, parameters=list(names), bounds=bounds, **table)

    return of


def notes_on_continuing(result):
    return [note for note in result.info["notes"] if "continue" in note]
