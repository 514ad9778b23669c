# network-5: a leader that stuttered marked nobody down

**Found** by a model, in a review of the network.

**How it showed.** The leader stood still for 0.75 s and ran for 0.35 s. Another node stalled for good, and was still `up` after 46 s.

**Cause.** Each late tick set every suspicion's count of probes to 0, and a verdict needs five.

**Fix.** A late tick still probes, and gives its verdicts 20 ms later, once the sockets have been read. Only a pause of more than the silence limit, which may have cost connections, begins the counts again. A late leader does not step down, or busy ones would depose themselves.

**Test.** `HalfWorking.AStutteringLeaderMarksDownAStalledNodeAndNoOther`, the simulator's fault `stutter`, and the case `stuttering_leader_marks_nobody_down`.

**Cost.** None.

Workers and drivers still forgive all silences after each gap of 0.8 s. Such a node is now left for its stalls ([core-2](core-2.md)).
