# fits-16: a weak stimulus dragged the field down until it captured

**Found** by a model, in a review of the fits.

**How it showed.** A beat that captured neither at the guess nor at the truth gave 0.144 S/m for 0.19.

**Cause.** The doubt `no-capture` saw only the last evaluation, by which the search had slowed the tissue.

**Fix.** The fit remembers how far each beat came with the first guess. If its residuals then fail a check, a beat that did not capture there raises `no-capture`.

**Test.** `test_a_beat_that_captures_only_in_slowed_tissue_is_doubted`, and the case `weak_beat_blames_the_run`.

**Cost.** A fit from a guess that is far too high is doubted too, if its residuals have a pattern for another cause.
