# queues-7: a sleeper from an earlier life gave orders under the name of a member that was down

**Found** by a model, by reading, in a review of the manual's limits. Of its 13 tries on real nodes three hung, and none gave a wrong bit.

**Cause.** A node took orders and ghosts from any process with a member's name, unless a member that answers had it. A driver that slept while its cluster was made afresh could so begin its old job 1 where the new job 1 was to run.

**Fix.** Orders and ghosts count only from members that answer. One that is down is in no epoch.

**Test.** `Names.AProcessWithThatOfAMemberThatIsDownGivesNoOrders`.

**Cost.** The first order of a node that has just come back may have to be repeated.
