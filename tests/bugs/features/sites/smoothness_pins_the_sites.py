"""`fit.pinned` is false by default, so a site that is 2 mm off is moved, whichever regulariser
is named.

A note is no fix. The controls are the default regulariser, and "smoothness" with `pinned =
false`."""

from cases.fits.common import fit, main, noisy, pace, sheet


def findings(cluster):
    tissue = {"sigma_l": 0.35, "sigma_t": 0.14}
    job = sheet((48, 40, 1), 0.3, tissue, [pace(4, 4)], 70)
    times = [noisy(cluster.run(job).activation(), 0.05)]
    for regulariser, keys in (
        ("total_variation", {}),
        ("smoothness", {"pinned": False}),
        ("smoothness", {}),
    ):
        found = cluster.run(
            fit(
                job.replace(beat=[{"stimulus": [pace(6, 4)]}]),
                times,
                tissue,
                regulariser=regulariser,
                **keys,
            )
        )
        x = found.sources()[0]["center"][0] if found.sources() else 6
        yield (
            abs(x - 4) < 0.5,
            f"{regulariser} {keys}: the site ends at x = {x:.1f} (true 4), least cell "
            f"{found['sigma_l'].min() / 0.35:.2f} of the truth",
        )


main(findings)
