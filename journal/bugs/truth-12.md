# truth-12: a common average reference lent the trust of all its electrodes to one lead

**Found** by a model working as a tester.

**How it showed.** One lead, an electrode less the mean of four, made 42 to 77% of a sheet trusted, and 12% false and trusted.

**Cause.** Every electrode of a recorded lead counted as a whole point, whatever its weight.

**Fix.** Each lead that has values is worth one point, which its electrodes share by their squared weights. No electrode gets more than one, so a full set of leads loses nothing. In four scarred sheets, the false and trusted cells fell from 13, 15, 16 and 14% to 7, 2, 0 and 3%. With no reference they are 0 to 3%.

**The second cause.** The first of those sheets still failed. On 24 seeds, one lead left over 5% of false, trusted cells in 7 with the reference, and in 3 without. All four referenced leads did so in 17. So the reference was not what was left: a few leads see that tissue differs, and not where, and the fit spreads that change under the electrodes.

**The second fix.** [The rule on steep fields](truth-13.md) looked only 1 mm far. It now also looks half of the distance between leads or points, up to 8 mm, and each half of that down to 1 mm. The table has the shares of all cells that are right and trusted, and false and trusted, in converged fits. The rule was applied in NumPy to the fields of the earlier program.

| recording, scarred sheets | before | 0.35 of the distance | half (taken) | half, with no shorter look |
|---|---|---|---|---|
| 1 referenced lead, 15 | 0.11, 0.039 | 0.06, 0.012 | 0.05, 0.005 | 0.05, 0.010 |
| 3 of 9, 14 | 0.33, 0.048 | 0.19, 0.005 | 0.14, 0.003 | 0.14, 0.003 |
| 4 of 4, 13 | 0.61, 0.130 | 0.44, 0.034 | 0.36, 0.020 | 0.36, 0.020 |
| 9 of 9, 7 | 0.64, 0.054 | 0.52, 0.021 | 0.45, 0.010 | 0.45, 0.010 |
| 16 unipolar, 7 | 0.72, 0.013 | 0.65, 0.008 | 0.59, 0.004 | 0.59, 0.004 |
| 30 or 50 times, 24 | 0.28, 0.018 | 0.27, 0.016 | 0.25, 0.010 | 0.25, 0.010 |

Uniform sheets lost nothing: 12 with 1 or 4 leads, and 40 with times. A limit on the field's deviation within that distance lost: it kept only 0.32 of the sheets with 16 leads. What is left is [truth-20](truth-20.md).

**Tests.** `test_a_common_reference_lends_a_lead_no_trust`, `test_four_leads_place_no_change_between_their_electrodes`, and the case `common_reference_lends_trust`.

**Cost.** A bipolar lead counts as one point, where it counted as two. A scarred sheet under 1 to 4 leads keeps only 42 to 59% of its rightly trusted cells, one under 9 keeps 70%, and one under 16 keeps 82%. Points that are under 2 mm apart add no work, and sparser ones add no run.
