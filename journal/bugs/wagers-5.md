# wagers-5: a blanked T wave lent trust

**Found** by a model working as a tester.

**How it showed.** Electrograms that end soon after the front lent a wrong patch of `tau_close` a trust of over 0.85.

**Cause.** The fix of [patches-4](patches-4.md) replaced an electrode's share of recorded samples by whether it saw the front.

**Fix.** Both count (`Program::count_electrodes`). The patch's trust is 0.76 again.

**Test.** `test_an_electrogram_that_is_mostly_blanked_counts_for_less`, and the long case `durations/blanked_t_wave_lends_trust`.

**Cost.** Such an electrode also lends less to the conductivity, as before patches-4.

**Left.** The share is relative to the longest recording, so it changes nothing if all end early.
