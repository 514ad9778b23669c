# queues-1: a stall of the records deposed a sound leader

**Found** by a model, from a soak in which forty users on four cores changed their leader three times without its death.

**How it showed.** That soak's logs were gone, and a second one of three minutes kept its leader. But with two of three etcds paused for 2.5 to 3.4 s, the leader changed in three tries of twelve, on an idle cluster; with the fix, in none.

**Cause.** A keeper's look at the claim is answered by its own etcd, also while no write gets through, as in an election or on a disk that is slow to sync. So it counted that time against the leader, and its own claim then raced the leader's renewal. A first try paused the watching keepers' etcds too, and showed nothing: their looks stood still as well.

**Fix.** Once a leader that is still heard is half a lease late, a keeper looks with a read that needs a write. The time that this takes does not count. A leader that is silent, or that alone can't write, is replaced as soon as before.

The log now tells the other causes apart. A new leader says when the last one renewed and was heard. A leader says when a write took over a second, and when its event thread stood still.

**Test.** `Faults.RecordsThatStandStillDeposeNoLeader`, and `Faults.ALeaderThatIsHeardButCannotWriteIsStillReplacedWithinItsLease`.

**Cost.** A few more writes while a leader is late.

**Left.** It is not shown that this was the soak's cause. A leader that gets no core for a second is silent, and is rightly replaced.
