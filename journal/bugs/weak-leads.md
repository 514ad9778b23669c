# weak-leads: noise on weak held-out leads was called a worse prediction

**Found** by a model working as a tester.

**How it showed.** The verdict of a true fit said that its held-out residual was well above the fitted one.

**Cause.** Both are relative to their own leads, and the same noise is a larger share of a weak lead.

**Fix.** The note also needs the held-out residual to be 1.5 times as large in mV. Traces follow the same rule.

**Test.** `test_the_same_noise_on_weak_leads_is_no_worse_prediction`.

**Cost.** It shares the saved fields of [clinic-7](clinic-7.md).
