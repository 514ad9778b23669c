# judge-1: one large record on slow links took the cluster down

**Found** by a model that checked its clients' records against the promises.

**How it showed.** On links of 10 Mbit/s, a job with a record of 4 MiB was not confirmed in 150 s. Sound keepers gave up their etcd 36 times, and the message advised `accept-loss`.

**Cause.** The record went in the transaction that also renews the leader's claim. That outlasted the lease, and each timeout sent it again behind the first copy.

**Fix.** The recorder writes a job's record of over 128 KiB in parts, one to a transaction, and then a pointer with the change itself (`control/record_parts`). Parts are ordinary records,
so the digest, backups and seeding need nothing new. Each set is listed before its first part, and the next leader erases those that nothing points to.

That kept the keepers, but two leaders were still deposed: calls, assignments and reports of 4 MiB were repeated every few seconds on the same links, and the assignments that had waited for the
recorder left all at once. A repeat now waits 4 s more for each MiB. The case then kept its leader, and the job was confirmed in 29 s.

**Tests.** `LargeRecords.*`, and the case `large_job_on_slow_links_stops_the_cluster`.

**Cost.** The largest record takes 32 transactions. A large message that a broken link has lost is repeated later.

## With `delay`

**How it showed.** Every answer still waited behind the parts, since it may rest on the change. With four such jobs, round trips of 100 ms and reordered packets, a part takes 0.8 s, so no call was answered for over two minutes.

**Fix.** The leader writes a job's parts *ahead*, one at a time among the other changes, and only then takes the job. So it does with an outcome. The change then writes only the parts that differ.
That answered every call, but the case still failed: eight records took 185 s. A result begins with the same bytes as its spec, so it now inherits those parts, and writes about two.
They lie outside `state/`, so that no leader loads those of finished jobs.

**Tried.** Four parts to a transaction passed once, but took up to 1.6 s of a lease of 2 s, and would quadruple [etcd's memory](judge-3.md).

**Tests.** `LargeRecords.OnASlowLinkHoldUpNoOtherCall`, `LargeRecords.AreWrittenOnce...`, `PartsAhead.*`, and the case `large_jobs_on_delayed_links_hold_all_answers`.

**Cost.** A large record takes a second load. A fault while its result waits for its turn begins another epoch. A submission whose caller has given up may still become a job when its turn comes.

**Left.** The case has little slack: a waiting caller sends its 4 MiB again every 20 s. A large save, and the preview of a refused fit, are still written in their change's place, but the preview inherits its job's parts.

## When it failed again

**Open in part.** The case with `delay` failed on busy cores, and so does 0.4.0.

**Cause.** Mostly not the load, but which keeper had won etcd's election. The leader writes through its own member. If another leads etcd, each part and each of its two confirming writes takes a second hop. Of three runs side by side, the one with both leads on one node took 18 s a record, and held. The other two took 28 and 46 s, and failed.

**Fix.** etcd's leader hands that lead to the cluster's leader, if a round trip to it takes over 10 ms and all keepers have served for six looks. It tries once in a term, since a hand-over that fails holds up all writes. The case then held in seven runs of seven, three clusters at a time on three cores, beside a compiler.

**Test.** `Keeper.EtcdsLeadGoesToALeaderThatIsFarAway`, on real etcd.

**Tried.** Handing it over always, and at once. Every lost leader would then cost an election of etcd's too, the lead once went to a leader that had just been deposed, and the case of bits-7 could not part the two leads.

**Cost.** On slow links, the loss of the leader is also that of etcd's, which adds a second or two.

**Left.** With seven clusters and two test programs on three cores, the case failed in five runs of five, and leaders were deposed. The program that delays its packets is starved then too. One run beside them in which that program had real-time priority held, which points to the harness but does not prove it.
Not tried: sparing parts their receipts, and keeping a waiting caller from sending its job again.
