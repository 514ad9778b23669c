"""A preview is "a running fit's last iteration", and all that is left of a fit whose caller went
away.

A fit that continues from it must begin at its misfit, as one that continues from a result does."""

import contextlib
import time

import adhex
from cases.fits.common import fit, main, noisy, pace, sheet


def findings(cluster):
    shape, h = (64, 56, 1), 0.25
    job = sheet(shape, h, {"sigma_l": 0.35, "sigma_t": 0.14}, [pace(2, 2)], 80)
    times = [noisy(cluster.run(job).activation(), 0.1)]
    told = job.replace(beat=[{"stimulus": [pace(3.5, 2)]}])
    slow = fit(told, times, {"sigma_l": 0.3, "sigma_t": 0.12}, iterations=12, error_bars=200)
    future, preview = cluster.submit(slow), None
    end = time.time() + 120
    while time.time() < end and (preview is None or len(preview.info["history"]) < 11):
        with contextlib.suppress(adhex.Error):
            preview = future.preview()
        time.sleep(0.05)
    future.stop()
    for what, earlier in (
        ("control, from the result", future.result()),
        ("from the preview", preview),
    ):
        again = cluster.run(
            slow.replace(fit={"continue_from": earlier, "iterations": 0, "error_bars": None})
        )
        before, after = earlier.info["misfit"], again.info["misfit"]
        yield after < 1.1 * before, f"{what}: misfit {before:.4f} becomes {after:.4f}"


main(findings)
