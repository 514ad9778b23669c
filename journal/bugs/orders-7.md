# orders-7: the status could be clean while a restarted keeper had no vote

**Found** by a model that ran `GuardStory.TwoOfFiveMayBeCutOffAsSoonAsARestartedKeeperIsSaidToServe` on other seeds. 60 of 100 failed. It has no case on real nodes.

**Seen.** An operator who restarts keepers in turn sees no warning, takes down two more of five, and the records stop. Nothing is lost.

**Cause.** After one failed call to its own member, a keeper does not count as serving until the next. For that moment it ignored the news of a restart, and showed another keeper's warning, which never names an awaited one.

**Fix.** It notes and names awaited keepers from the time that its member has first served.

**Test.** `GuardStory.ARestartedKeeperIsNamedAlsoByOneWhoseOwnCallHasFailed`, which failed before. The first story is unchanged.

**Cost.** None.
