# tracks-5: with over 64 nodes, a job was placed across one cut again and again

**Found** by a model that tested wide jobs.

**How it showed.** After a cut between two racks, a job on 25 of 66 machines saved nothing for up to 90 s, through 15 to 24 epochs.

**Cause.** Above 64 nodes no other links were tested after a cut, since there are too many. Each epoch found only its own few.

**Fix.** Once two cuts with no common end have held jobs up, both ends of one have all their links tested. What each can't reach is one side of a split, and placement keeps to one side while that cut lasts.

**Tests.** `CutBetweenRacks.OfALargeClusterIsNotCrossedAgainAndAgain`, and `network/cut_between_racks_of_66_nodes`, which now takes one new epoch and 22 s.

**Cost.** Two nodes open a link to every other. From 128 nodes on, the survey takes three silence limits, for cold paths. A job that could use both sides gets the one with more free memory.
