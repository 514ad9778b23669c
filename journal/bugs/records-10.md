# records-10: a late `drain` undid a confirmed `resume`

**Found** by a model that reviewed the records.

**Seen.** A node that passed `drain` on was cut off. Another confirmed `drain` and then `resume`. When the cut healed, the target drained again.

**Cause.** The call had no condition, and a queued copy outlived its caller.

**Fix.** A node's record counts its drains, resumes and forgets. The client reads the count, and the change applies only at that count. A stale call succeeds if the node is already as it asks, as after a retry, and else fails.

**Test.** `Calls.ALateCopyOfADrainDoesNotUndoAResume`. **Cost.** One more call for each command. Of two opposite commands at the same moment, one may be told to ask again.
