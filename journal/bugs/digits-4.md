# digits-4: a job with signals was refused in the memory that `check` names

**Found** by a model working as a tester.

**How it showed.** Three seeds of `tests/combinations` were refused by up to 4%. 0.4.0 has it.

**Cause.** A job's memory is first weighed before its steps are settled, and it then seemed to have a sample at every step.

**Fix.** That early estimate takes samples to be rare, so it is a lower bound.

**Test.** `test_rare_samples_run_in_the_memory_that_check_names`.

**Cost.** None.
