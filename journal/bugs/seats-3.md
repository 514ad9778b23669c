# seats-3 and seats-5: jobs waited minutes for a witness that could have been had

**Found** by a model that tested the fix of [witness-1](witness-1.md), which caused both.

**How it showed.** The second zone's only etcd was paused, and jobs waited 131 s. Or its keeper died, and they waited for over a minute beside a node with a full disk that had room for etcd.

**Cause.** The keepers' patience dates from when nothing waited for a witness. A lagging member had 120 s, its node was then passed over for 45 s, and a dead keeper's seat went only to a sound node.

**Fix of seats-3.** A witness gives up a member that *stands still*: at three looks in a row it has not answered a question that needs no other member, and after each its disk has synced a write. A member that is cut off answers that question, and a disk that hangs holds up the write, so both keep their votes. Looks are counted, not seconds, so neither a hang nor a pause of the machine adds up. The case's wait fell from 131 s to 12 s.

**Failed attempt.** The only witness gave up a member that had lagged for 10 s, whatever the cause. That caused [ballots-3](ballots-3.md), and was undone.

**Fix of seats-5.** The only witness's seat may go to a node with a defect, and as a last resort to one that has lagged.

**Test.** `Witness.ThatDiesIsReplacedEvenByANodeWithADefect` and `keepers/dead_keeper_keeps_the_last_witness_out`. `Witness.WhoseEtcdStandsStillStartsAnother` and `keepers/paused_etcd_stops_two_zones`.

**Cost.** While such a learner can't follow, a draining keeper may wait two minutes for its successor. A witness whose etcd gets no processor for 10 s joins anew.
