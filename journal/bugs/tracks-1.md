# tracks-1: one killed node beside a long movie stopped every leader in turn

**Found** by a model working as a tester.

**How it showed.** A forward job had written 5,000 of its 8,000 frames on 12 nodes when one was killed. The leader stood still, and so did each that took over. `status` had no answer for over 30 s.

**Cause.** Each second, every node asks the leader which of up to 1,024 items are garbage. The leader listed all that the job keeps anew for each of them, and searched that list from its start. After a loss it also sorted it each time.

**Fix.** `JobTable::garbage_among` makes and sorts one list for each job of a review. The check of a new record, the stores' collector and the save tracker no longer search such lists from the start either.

**Test.** `Endings.AReviewOfALongMoviesFramesHoldsUpNoLeader`, and `overload/long_movie_stops_the_leaders`. The simulator now counts the work of making that list.

**Cost.** None.

**Left.** A review still costs a few milliseconds for each such movie, and is not sliced.
