# sieves-5: a fit that is continued with another parameter loses its doubts

**Open.** **Found** by a model working as a tester.

**How it showed.** A failed fit of `scale`, continued with `tau_in`, had 72% of its cells false and trusted.

**Cause.** The checks are repeated only on the new job's unknowns, and the held field has taken up the fault.

**Case.** `continued_jobs/another_parameter_clears_a_fits_doubts`.
