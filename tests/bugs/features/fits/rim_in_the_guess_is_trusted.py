"""A fit to a camera's window fails its verdict for a false slow rim. The same map is then fitted
with those fields as the first guess. It writes the same rim, which must still be doubted. The
control starts from them by `continue_from`."""

import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.lab.common import CONTROL


def findings(cluster):
    site, guess = [pace(4, 5)], {"sigma_l": 0.25, "sigma_t": 0.25}
    tissue = sheet((92, 92, 1), 0.25, {"sigma_l": 0.3, "sigma_t": 0.3}, site, 60)
    truth = cluster.run(tissue.replace(grid={"origin": [-5, -5, 0]})).activation(0)
    seen = [noisy(truth, 0.2)[20:72, 20:72]]
    window = sheet((52, 52, 1), 0.25, {}, site, 60)
    first = cluster.run(fit(window, seen, guess))
    assert "rim" in first.info["verdict"]
    if CONTROL:
        job = fit(window, seen, guess, continue_from=first)
    else:
        job = fit(window, seen, {name: first[name] for name in guess}, bounds={"scale": [0.5, 1.3]})
    again = cluster.run(job)
    false = np.mean((np.abs(again["sigma_l"] / 0.3 - 1) > 0.2) & (again["trust"] > 0.5))
    verdict = again.info["verdict"]
    yield (
        false < 0.01 and not verdict.startswith("Converged"),
        f"{false:.0%} of the tissue is over 20% off and trusted: {verdict[:70]!r}",
    )


main(findings)
