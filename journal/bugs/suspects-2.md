# suspects-2: losing one piece of a save stopped a gradient for good

**Found** by a model working as a tester, from a review's suspicion.

**How it showed.** Both copies of a piece of `remainder.grad_speed` were deleted during a restart. The job was shown as refused, though its inputs were whole.

**Cause.** That of [suspects-1](suspects-1.md): an item of an unknown name passed for a fit's state, which is never given up.

**Fix.** The same. The job now computes its evaluation again.

**Test.** `ReusedItems.ALostRemainderIsComputedAgain`, and `nodes/lost_remainder_strands_a_gradient`.

**Cost.** None.
