# tending-5: `status` said nothing of a lost result, unless it was among the last 20

**Found** by a model working as a tester of 0.6.0.

**How it showed.** The scrub found all three copies of an old result damaged. 20 s later `status` had no warning, while `result` exited with 3.

**Cause.** No warning named lost results. And the leader looked for them only every 10 minutes, or after a change of the members.

**Fix.** `status` names the jobs whose results are lost. The leader also looks whenever a node reports a damaged copy. So that the warning goes when a copy returns, it looks at one lost result every 3 s.

**Test.** `TwoMachines.StatusWarnsOfAResultAsSoonAsItsCopiesAreFoundDamaged`, and `FourMachines.ALostResultShowsAsRefusedUntilACopyReturns`.

**Left.** The look takes at least 0.1 s for each kept job, so among 20,000 the warning may come half an hour late. `result` and `status ID` look at their job at once.
