# digits-7: split run with a prompt source differs

**Found** by a model working as a tester. It is open.

**How it showed.** A split run differs from one long run if a smooth source starts at the cut.

**Cause.** A source's pulse rises about its start, so a 32nd of its charge flows before that. The first of two runs knows nothing of the source, and the second gives that charge in its first step. Only a pulse that gives nothing before its start can cure this.

**Tried.** In `course_at`, the charge up to a time `t` after the onset became `t u (2 - u)`, with `u = min(t / rise, 1)`, and its mirror image from the pulse's middle on. That keeps the charge and its mean time. The case then held to the bit, and so did `tests/models/test_sources.py`.
It is not in the engine yet. It moved four sources' activation times by 0.01 to 0.03 ms, so it changes every fit that moves a site, and what the `sources` of 0.4.0 predict. The fits' tests were not run with it, and a pulse of under four steps still needs a rule.

**Not built.** Giving the early charge in the step of the start, wherever that lies, would make the loss jump as a fit moves the start.

**Test.** `digits/split_run_with_a_prompt_source_differs`, which is expected to fail.
