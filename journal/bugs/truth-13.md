# truth-13: a dozen electrograms trusted a false outline

**Found** by a model working as a tester.

**How it showed.** Under twelve electrodes, 93 to 99% of a scarred sheet was trusted, and 3 to 13% was false and trusted. Sparse times did the same.

**Cause.** The probes tell whether a patch would show, and the trust is read for a cell. A fit blurs a scar's edge, so the cells on that slope are false although the scar is seen.

**Fix.** A check, `driver/phases/steep_fields`, by the tester's rule. The trust stays under 0.5 where the fit's change of a field varies by over 20% within the distance between points, which counts as 0.5 to 1 mm. With 1 mm throughout, a densely mapped scar at a wall lost most of its trust. An edge that the job's guess has does not count.

| shares of all cells | right and trusted | false and trusted |
|---|---|---|
| 12 electrograms, 4 sheets | 0.84 to 0.95, now 0.63 to 0.86 | 0.03 to 0.12, now at most 0.013 |
| 300 or 1,024 times, 4 scarred sheets | 0.81 to 0.94, now 0.71 to 0.89 | 0.03 to 0.08, now at most 0.018 |
| 40 or 90 times, 3 scarred sheets | 0.28 to 0.40, now 0.24 to 0.30 | 0.06 to 0.20, now 0.01 to 0.09 |
| 4 uniform sheets | unchanged | 0 |

**Not cured.** Between a few dozen times a scar is spread so widely that its slope is gentle. That is [truth-20](truth-20.md).

**Test.** `test_the_blurred_outline_of_a_scar_is_not_trusted`, and the case `dozen_electrograms_trust_a_false_outline`.

**Cost.** Scarred sheets keep 74 to 95% of their rightly trusted cells. One with 30 points kept 67%, since its small scar was all slope. `test_a_scar_hides_no_false_rim_from_thirty_electrodes` asked for 40% of that sheet, which it had only with its 11% of false cells. It now asks for the trust of the healthy tissue, which went from 25 to 23% of the sheet. The check reads each field at six places round each cell.

The stored fits that an upgrade finishes get today's trust, so five tests of `tests/stored` failed: 3 to 30% of their cells are now held at 0.49. Those tests accept that one value in place of a higher trust, and still compare every other cell and output.
