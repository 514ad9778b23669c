# orders-3: of two lone keepers of 0.2.0, the stale one could win the upgrade

**Found** as a lead by a model that tested the fix of keepers-5. It was shown on the model of etcd only.

**Seen.** Under 0.2.0, a `restore` has moved the one keeper of two machines while the other was off. After the upgrade each starts alone. When they met, the restored records could be set aside for the replaced ones.

**Cause.** What 0.2.0 has saved is noted only by the cluster's life, which both share. So each seemed to have all the other's saves, and a toss decided.

**Fix.** Records that were taken over from an earlier generation don't count as having them.

**Test.** `Lines.OfTwoLoneKeepersOfAnOlderReleaseTheLaterStays`.

**Cost.** None known.
