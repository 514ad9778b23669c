"""A continued fit takes an earlier field that it does not fit, however its own guess lies in
memory, and keeps its own if `keep_own` says so. The control copies each into C order."""

import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.guesses.continuing import GUESS, LIMITS, SHAPE, fits, notes_on_continuing
from cases.lab.common import CONTROL


def findings(cluster):
    laid = np.ascontiguousarray if CONTROL else np.asarray
    of, fibres = fits(cluster), np.ones((*SHAPE, 1)) * [1, 0, 0]
    guess = GUESS | {"fibres": fibres}
    first = cluster.run(of("sigma_l", "sigma_t", "fibres", guess=guess, iterations=15))
    same = GUESS | {"fibres": laid(np.asfortranarray(fibres))}
    again = cluster.run(of("sigma_l", "sigma_t", guess=same, continue_from=first, iterations=0))
    before, after = first.info["misfit"], again.info["misfit"]
    yield after < 1.1 * before, f"equal fibres: a misfit of {before:.4f} becomes {after:.4f}"

    across = np.full((32, 32, 1), 0.15)
    across[20:, :12] = 0.08
    job = sheet(across.shape, 0.25, {"sigma_l": 0.3, "sigma_t": across}, [pace(2, 2)], 70)
    job = fit(job, [noisy(cluster.run(job).activation(), 0.1)], {}, pinned=True)
    bounds = {"scale": None, "sigma_l": LIMITS["sigma_l"], "sigma_t": LIMITS["sigma_t"]}
    job = job.replace(fit={"parameters": ["sigma_l", "sigma_t"], "bounds": bounds, "iterations": 5})
    first = cluster.run(job)
    table = {"parameters": ["sigma_l"], "bounds": {"sigma_t": None}, "continue_from": first}
    other = laid(across.transpose(1, 0, 2))
    job = job.replace(tissue={"sigma_t": other}, fit=table)
    for kept in [], ["sigma_t"]:
        notes = notes_on_continuing(cluster.run(job.replace(fit={"keep_own": kept})))
        yield ("takes that fit's sigma_t" in str(notes)) != bool(kept), f"{kept}: {notes}"


main(findings)
