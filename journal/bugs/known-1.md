# known-1, hints-6: a plug-in's claims were tried only near its defaults

**Found** by a model, in a review of the journal and the limits (known-1), and by another that followed up leads (hints-6).

**How it showed.** A heat model that said `homogeneous` gave a trace of 0.07 for 2.38 once a job set its heating, and half the true gradient by a heating of 0. A false `linear` gave a gradient of the wrong sign.

**Cause.** `homogeneous` was never tried, and the other claims once, within 10% of the defaults.

**Fix.** Preparing a job tries slopes, `linear` and `fastest_gate` again, at seeded corners and inner points of its parameters' ranges and its fit's bounds, and once more with each differentiated parameter moved by a tenth. For `homogeneous`, a step from rest must give 0, and so must its slope by each differentiated parameter. A false claim refuses the job. A dense job does not rely on `homogeneous`, and is not held to it.

**Test.** `test_claims_are_tried_at_a_jobs_own_values`, and the cases `false_homogeneous_claim_is_believed` and `zero_source_term_has_a_false_gradient`.

**Cost.** A moment for each job of a plug-in. The trials are samples, at a step of their own, and no proof.
