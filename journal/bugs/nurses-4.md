# nurses-4: sound machines on a narrow network were called slow

**Found** by a model that tested the fixes for sick machines. The fix of [links-2](links-2.md) caused it, and no release has it.

**How it showed.** Five machines had equal links of 20 Mbit/s, and a job had three blocks in a row. Whichever node was in the middle was said to have a slow link, and the job moved again and again.

**Cause.** A trial's laps queue behind the job's ghosts. The middle node has twice its fellow's traffic, so only its link is always full.

**Fix.** A trial asks both nodes how many bytes of ghosts they move in a second. A node is not slow if it moves a quarter more than its fellow, and at least four fifths of the most that the fellow has moved in the last minute. The second condition keeps a job's busiest node open to blame.

**Tests.** `SlowLink.IsNotOneThatTwoNeighboursGhostsFill`, `SlowLink.OfTheNodeThatSendsTheMostIsFound`, and `network/sound_middle_node_is_called_slow`.

**Cost.** One more field in a probe, and three more messages for each lap of 74. Trials miss the node that sends the most if its link was bad from the job's start, as 0.4.0 did.

**Left.** By reading, the false alarm can still come in the minute after all links have narrowed at once, or after a fellow has moved many ghosts over a quicker path.
