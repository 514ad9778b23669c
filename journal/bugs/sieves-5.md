# sieves-5: a fit waits for good if its second search outgrows the disks

**Found** by a model working as a tester. `disks/coarse_fit_needs_its_result_twice` had shown it, until that case was given a strong stimulus: see [stages-4](stages-4.md).

**How it showed.** Two disks had 21 MiB free. The only job, a coarse fit with a weak stimulus, was taken, and then waited for room in evaluation 5. It ends with 22 MiB, and 0.4.0 ended it with 21. It is open, and no fix has been tried.

**Cause.** Since [pulls-3](pulls-3.md), a second search saves its state beside the first one's result. `output_bytes` counts the larger of a fit's iterates and its maps, and not their sum. That fix stays, since it prevents a wrong answer.

**Cures that were weighed.**

- Counting both refuses this fit, and also fits that need no second search and end today. Which those are is known only after the first.
- Never saving the second search loses all of it at each fault.
- Giving up its saves only on full disks would be right. But `SaveTracker` can't withdraw a `keep()`, and blocks would have to drop writes that are under way. That is no small change.

**Test.** `disks/second_search_outgrows_the_disks`, which is expected to fail. So is the first case, whose text is restored. But the hang stops that at its assertion after 500 s, so pytest reports an error for it, and no expected failure.
