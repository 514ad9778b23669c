"""A fit has found its site. A job continues it with a recording that began 3 or 6 mm from there.
"`continue_from` takes the sources up, unless the beat's site is now elsewhere. So do Python's
functions". So the function must have that job's misfit, or refuse.
In the control the new recording begins at the same site."""

import adhex
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.lab.common import CONTROL

NAMES = ["sigma_l", "sigma_t"]


def findings(cluster):
    def job(site, seed, **table):
        truth = sheet((48, 48, 1), 0.3, dict.fromkeys(NAMES, 0.35), [pace(*site)], 70)
        times = noisy(cluster.run(truth).activation(), 0.1, seed)
        found = fit(truth, [times], dict.fromkeys(NAMES, 0.3), **table)
        return found.replace(beat=[{"observed": times}])

    first = cluster.run(job((9, 10), 0, iterations=15))
    for site in (12, 10), (3, 10):
        again = job((9, 10) if CONTROL else site, 1, iterations=0, continue_from=first)
        misfit = cluster.run(again).info["misfit"]
        try:
            function = adhex.value_and_grad(again, NAMES, cluster)
            value = function(function.pack(**{name: first[name] for name in NAMES}))[0]
        except adhex.BadInputError as error:
            yield not CONTROL, f"{site}: refused, {str(error)[:60]}"
            continue
        text = f"{site}: the fit's misfit is {misfit:.4f}, and its function's {value:.4f}"
        yield abs(value / misfit - 1) < 0.01, text


main(findings)
