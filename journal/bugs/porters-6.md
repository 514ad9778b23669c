# porters-6: a paused node that was forgotten could stay out

**Found** by a model working as a tester.

**How it showed.** Two minutes after it woke, it was still `left`, in one of two runs, and in one of 0.4.0.

**Cause.** A node could not tell a lapse from `cluster forget`, and asked to join only if its offer changed. Most returned by chance, since they deleted copies that had been made again elsewhere, and so had more room.

**Fix.** The leader's news say whether a node has lapsed, and such a node asks to join like one that is down.

**Test.** `Turnover.AForgottenNodeReturnsThoughItHasNothingNewToOffer`. Three earlier forms of it passed without the fix, since their node held pieces. `Turnover.ARunningNodeThatTheOperatorForgotStaysOut` guards the other side. `keepers/forgotten_node_stays_out_after_a_pause` is racy.

**Cost.** A field in the leader's news.
