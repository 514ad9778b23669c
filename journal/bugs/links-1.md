# links-1: a machine whose stalls lasted 3 s was never found

**Found** by a model that tested links and stalls.

**How it showed.** A node stood for 3 s and ran for 0.3 s. It was `up`, with no note, and held a job at 5% of its pace.

**Cause.** A stall counted for at most 1.6 s, within a fixed window of 8 s, so long stalls never added up. The leader also dropped the report of a node that was marked down, as such a node may be whenever it wakes.

**Fix.** `StallMeter` takes the time since each recent stall as a window. A node stalls if at least four stalls took two thirds of any. A stall counts for no more than the third longest, or 1.6 s, so that one or two long pauses still count for nothing. The leader takes the finding from any member.

**Tests.** `HalfWorking.StallsOfSeveralSecondsAreFoundToo`, and `network/long_stalls_are_never_found`. `TwoLongPausesAmongBriefOnesAreNoReasonToAvoidANode` guards the other side.

**Cost.** A node that is paused four times in close succession, three of them long, is avoided for a minute or two.

**Wrong guess.** That the meter was the only cause: the test still failed until the leader heard nodes that were down.
