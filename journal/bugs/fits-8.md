# fits-8, lab-6: trust followed the search's course

**Found** by a model, in a review of the fits; by a model that did a researcher's work on real hearts.

**How it showed.** A short or continued fit had a trust of 0.91 in a field that no recording sees. A finished fit that was continued had none at all, and was "still gaining".

**Cause.** Under 8 gradients paid for no probe, and nearness stood in for it. A fit with no accepted step got zeros.

**Fix.** Every fit takes a probe. "Still gaining" is said only at the limit of iterations. The report says "not trusted" for "only the guess", since a fit carries its field on into unseen tissue.

**Test.** `test_a_field_that_no_front_feels_has_no_trust`, `test_a_short_fit_has_the_trust_of_its_data`, `test_error_bars_follow_the_given_noise_and_outlast_a_continuation`, and the cases `trust_without_a_probe` and `continued_fit_loses_its_trust`.

**Cost.** One more gradient in a fit that took under 8.

**The short fit's test** asked for a least trust of 0.85, which was nearness alone. A measured trust does not reach that at the window's edge: a converged fit has 0.78, and 0.84 with eight probes. A short one has 0.66 with its one probe.
