"""A fit of "scale" that continues one which moved the conductivities apart "is refused, unless the
job gives those fields as its guess". Here it gives neither those nor the earlier guess.
The control gives the fields."""

import adhex
import numpy as np
from cases.fits.common import main
from cases.guesses.continuing import GUESS, SHAPE, fits, notes_on_continuing
from cases.lab.common import CONTROL


def findings(cluster):
    of, both = fits(cluster), ("sigma_l", "sigma_t")
    first = cluster.run(of(*both, "fibres", iterations=15, pinned=True))
    for what, guess in (
        ("the same guess as arrays", {name: np.full(SHAPE, GUESS[name]) for name in both}),
        ("other numbers", {"sigma_l": 0.25, "sigma_t": 0.2}),
    ):
        given = GUESS | ({name: first[name] for name in both} if CONTROL else guess)
        job = of("scale", "fibres", guess=given, continue_from=first, iterations=0, pinned=True)
        try:
            again = cluster.run(job)
        except adhex.BadInputError as error:
            yield "continue_from" in str(error) and not CONTROL, f"{what}: refused"
            continue
        before, after = first.info["misfit"], again.info["misfit"]
        notes = notes_on_continuing(again)
        text = f"{what}: a misfit of {before:.4f} becomes {after:.4f}, with the notes {notes}"
        yield after < 1.1 * before or bool(notes), text


main(findings)
