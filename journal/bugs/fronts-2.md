# fronts-2: continuing a fit of conductivities clears the doubt of a fast patch

**Found** by a model working as a tester, in the fix of [truth-3](truth-3.md).

**How it showed.** The continued fit had the same patch, said nothing of it, and trusted 4% of false cells.

**Cause.** The check divides by the first guess, which was the earlier fit's field.

**Fix.** That of [truth-10](truth-10.md): all phases after the first search see the job's own first guess.

**Test.** The tester's case `continuing_clears_a_fast_patch`, which now names the patch and trusts no false cell.

**Cost.** None of its own.
