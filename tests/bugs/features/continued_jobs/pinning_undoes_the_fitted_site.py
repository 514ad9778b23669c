"""A fit has moved a site that was 1.1 mm off. A second fit continues it with `pinned = true`.
`continue_from` "starts from all that an earlier fit found", and "takes the sources up, unless the
beat's site is now elsewhere". A refusal or a note holds too. The control does not pin."""

import adhex
from cases.fits.common import log_error, main, pace
from cases.guesses.continuing import fits, notes_on_continuing
from cases.lab.common import CONTROL


def findings(cluster):
    job = fits(cluster)("sigma_l", "sigma_t", "fibres", iterations=25)
    wrong, right = job.keys["beat"]
    job = job.replace(beat=[wrong | {"stimulus": [pace(3, 2.5)]}, right])
    first = cluster.run(job)
    job = job.replace(fit={"continue_from": first, "pinned": not CONTROL})
    try:
        start, end = cluster.run(job.replace(fit={"iterations": 0})), cluster.run(job)
    except adhex.BadInputError as error:
        yield "continue_from" in str(error), f"refused: {error}"
        return
    before, after, notes = first.info["misfit"], start.info["misfit"], notes_on_continuing(start)
    yield (
        after < 3 * before or bool(notes),
        (
            f"a misfit of {before:.4f} goes on from {after:.4f} with the notes {notes}, and the "
            f"error of sigma_l from {log_error(first['sigma_l'], 0.3):.3f} to "
            f"{log_error(end['sigma_l'], 0.3):.3f}"
        ),
    )


main(findings)
