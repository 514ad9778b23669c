# sieves-5: a fit that was continued with another parameter lost its doubts

**Found** by a model working as a tester.

**How it showed.** A fit of `scale` failed for its anisotropy. Continued with `tau_in` as its parameter, it said "Converged", handed on the false `sigma_l`, and trusted over 90% of the cells.

**Cause.** A continued fit raises the earlier doubts by repeating the checks on its own fields. A field that it holds fixed has already taken up the fault, so the new one is flat and shows none.

**Fix.** The earlier fit's trust in the held fields is an input, and no field that sets the speed gets more in any cell. That needs no rule for each doubt: where a held field is false, the new one either makes up for it or hands it on. The verdict says so if that takes a tenth of the trust, and fails if it takes all. A held field of the cell model does not count if that fit had repolarisation, since it may then set only the durations.

**Test.** `test_a_fit_of_another_parameter_has_no_more_trust_than_the_fields_it_holds`, and the case `another_parameter_clears_a_fits_doubts`.

**Cost.** One more input field. Further points can't raise such a fit's trust, unless it fits the held fields again.

**Left.** A preview has no trust to hand on. Fields of the durations are not limited, so a fit of those alone, between the two, also loses the limit. A job that gives the fitted site as its own `center` has stated it, and is rid of the doubt of a site that left the grid.
