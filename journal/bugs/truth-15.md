# truth-15: one beat kept its trust with the wrong anisotropy

**Found** by a model working as a tester. It is mended in part.

**How it showed.** Tissue with a ratio of 2 was fitted as isotropic. The fit said "Converged", and trusted 41% of the cells at about half the true `sigma_l`.

**Cause.** [The check](../anisotropy-standing.md) had no sign of the rival, for two reasons.

- The site took the anisotropy up. An ellipse from near a corner is much like a circle from beyond it, so the site left the grid, by up to 25 mm, and the field stayed flat.
- The check measured how much the flattest rival's factor *varies* over the tissue. From a corner the bearings span a narrow fan, so it varies little even if the rival is strong.

**Fix.** If the standing is `unseen` and the job gives no anisotropy, the trust is halved at either of two slight signs: a site that was given inside the grid ends outside it, or the flattest rival's own size is over 0.03. Fits of regions are spared: in a test of isotropic tissue, regions that did not follow it sent the site outside.

The rule was chosen in NumPy on seeds 2000 to about 2480 of `bench/fit_rivals.py anisotropy`, among the isotropic jobs that kept their trust. 40 wrong ones had over 5% of false, trusted cells.

| the trust is halved if | wrong fits left, of 40 | right, trusted cells kept: all sound fits, scarred ones |
|---|---|---|
| the site ends outside | 26 | 1.00, 1.00 |
| it moves by over 1 mm | 16 | 0.97, 0.91 |
| it ends outside, or the rival's size is over 0.029 | 4 | 0.90, 0.97 |
| it ends outside, or the field's median deviation is over 0.195 | 13 | 0.89, 1.00 |
| it ends outside, or a far rival adds under 0.06 to the variation | 8 | 0.88, 1.00 |
| it ends outside, or a posterior over all rivals expects false cells | 9 | 0.90, 0.59 |

Halving every `unseen` fit, as the tester proposed, would take the trust of uniform sheets that are paced near a corner. On new seeds, 6000 to 6199, with the program itself and [the wider rule on steep fields](truth-12.md):

| | before | now |
|---|---|---|
| wrong fits with over 5%, and over 15%, of false, trusted cells, of 100 | 19, 14 | 4, 1 |
| their false, trusted cells | 0.050 | 0.009 |
| sound fits that say "Converged", and that have half the trust, of 100 | 93, 1 | 93, 10 |
| their right, trusted cells: uniform; scarred; half slow | 0.418; 0.348; 0.407 | 0.416; 0.336; 0.402 |
| smooth; graded | 0.399; 0.507 | 0.341; 0.334 |
| million cell-steps of a sound fit | 127.3 | 127.3 |

**Tests.** `test_a_beat_from_a_corner_has_half_the_trust_at_a_slight_sign_of_fibres`, and the case `one_beat_trusts_a_wrong_anisotropy`.

**Cost.** A fifth of the sound fits of smooth or graded tissue to one beat lose half their trust. So does a front that truly enters from outside, if the job gives its site inside and no fibres.

**Left.** Uneven tissue can cancel the sign, as in the case `uneven_tissue_hides_a_wrong_anisotropy`. The isotropic field then gives the same recording and is as flat, so no check of one beat can prefer the truth. A limit of 0.02 left 2 of 66 wrong fits on seeds 2000 to 2799, but took a third of the sound fits' trusted cells. A job that gives wrong fibres, or has regions, is judged as before.
