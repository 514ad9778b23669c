# merits-4: blanked electrograms lent a wrong scar a trust of 0.97

**Found** by a model working as a tester.

**How it showed.** Sixteen electrodes over a scar had only their first three samples. 0.4.0 has it.

**Cause.** A lead counted in full once it had one value.

**Fix.** An electrode counts by its lead's share of the samples that the fullest lead has.

**Test.** `signals/blanked_electrograms_lend_full_trust`, which is in the quick set.

**Cost.** Leads with gaps lend less trust.

**Left,** by reading: a short gap just as the front passes, or a gap in all leads, costs little or nothing. Traces still count in full.
