# fits-6: a site moved four radii without a word

**Found** by a model, in a review of the fits.

**How it showed.** A mirrored map was "Converged", with its scar on the wrong side.

**Cause.** The fitted site took up the residual that showed the mirror, and the verdict did not look at sites.

**Fix.** A given site that ends over two radii and a cell from its `center` fails the verdict, which names the mirror if one fits, and all trust is 0. A source keeps the job's centre where a continued fit or an entering front starts from another. Found sites are exempt, and so is one near the edge by which its front enters.

**Test.** `test_contradictions.py`, and the case `site_moves_without_a_word`.

**Cost.** A fit that mends a site which is that far off fails too, until `center` is corrected.
