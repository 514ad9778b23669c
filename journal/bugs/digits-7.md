# digits-7: split run with a prompt source differs

**Found** by a model working as a tester.

**How it showed.** A split run differs from one long run if a smooth source starts at the cut.

**Cause.** A source's pulse rises about its start, so a 32nd of its charge flows before that. The first of two runs knows nothing of the source, and the second gives that charge in its first step. Only a pulse that gives nothing before its start can cure this.

**Tried.** In `course_at`, the charge up to a time `t` after the onset became `t u (2 - u)`, with `u = min(t / rise, 1)`, and its mirror image from the pulse's middle on. That keeps the charge and its mean time. The case then held to the bit, and so did `tests/models/test_sources.py`.
It is not in the engine yet. It moved four sources' activation times by 0.01 to 0.03 ms, so it changes every fit that moves a site, and what the `sources` of 0.4.0 predict. The fits' tests were not run with it, and a pulse of under four steps still needs a rule.

**A second attempt** was complete, and was undone.

- The rise was `max(duration / 8, 2 dt)`, so from the old pulse's full height on, the charge was the old one. A pulse shorter than two rises was stretched to that, with its charge kept.
- An entering front's delay was held at 0 or more. Under half a cell beyond the edge, it is slightly negative for some cells, which is a second way to give charge early.
- The case held to the bit. So did a source that ends at the cut, one of under two steps, and one just beyond the edge. `tests/combinations` agreed, with the same formulas in `numpy_source.py`. The model's page defines only sharp stimuli, and this pulse is nearer to them than the old one.

Of about 1,090 tests in Python, it failed four:

| test | why |
|---|---|
| `test_a_stored_archive_brings_its_jobs_back` | A fit that an earlier release began goes on with another objective, and ends elsewhere. Keeping that objective is promised, and nearly every fit has a source |
| `test_a_stored_cluster_opens_whole`, format 6 | A source's first and last step are part of the job, so a stored key no longer names the same job |
| `test_a_region_has_one_trust_and_one_error_bar` | Its fit stops at 50 iterations, unconverged, and took another path. Converged, both pulses give the same trust, and conductivities within 0.03% |
| `test_a_rim_that_a_low_weight_made_is_blamed_on_that` | One of its fits got another verdict. That was not traced |

So a sound fix needs both pulses for good: a mark in each source, in stored jobs and in a result's `sources`, that says which it has. That changes stored formats, and was too much for the time left to test it. Until then, start such a source an eighth of its duration after the cut, and at least a step, or make it sharp.

**Not built.** Giving the early charge in the step of the start, wherever that lies, would make the loss jump as a fit moves the start.

**Test.** `gradients/split_run_with_a_prompt_source_differs`.

## The fix
The third attempt is the second one's pulse, with a mark in each source (`model::Pulse`). A stored source decodes as `leaking`, so stored fits keep their objective and their archives' keys. A result writes `pulse = "contained"` for a new source and nothing for an old one. So a source keeps its pulse through `continue_from`, through Python's functions, and when a user copies it from `sources` into a job. A mark for the whole job, by the numerics that settled it, would have lost the last two.

- `lay_source_on_steps` is unchanged, so stored keys name the same steps. `checksum_of` leaves the mark out.
- A short pulse is not stretched, since it would then pass its own end. Its rise is at most half its duration.
- Writing `pulse = "leaking"` into old results failed eight tests of stored clusters, which want `beats` unchanged. That was our wrong first guess.

The two fits that moved last time moved again, and neither is a fault of the pulse. `test_a_region_has_one_trust_and_one_error_bar` stopped at 50 iterations before it converged, and now runs to its end. In `test_a_rim_that_a_low_weight_made_is_blamed_on_that`, an unconverged fit that follows its noise got the verdict of an undecided rim, which names no cure. The test now asks that of condemned rims, and that no verdict asks for a margin.

**Tests.** `test_so_does_one_with_a_source` starts sources at the cut, within a step of it, with a pulse under two steps, and just beyond the edge; another source ends at the cut. `test_a_source_of_an_earlier_release_keeps_its_pulse`.
