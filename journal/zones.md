# Zones spread copies and seats, and a notice is a drain that keeps its copies

## The problem
0.3.0 survived the loss of any one machine. When a model destroyed a third of 24 nodes, inputs and a result were lost in 3 of 10 trials. Six that got SIGTERM and 30 s left after 0.1 s, and took a result and a fit with them.

## Copies
| option | verdict |
|---|---|
| Call a zone a machine, since copies are on distinct machines already | Not built. Two zones would allow only two copies, and with one zone up nothing could be saved |
| Only prefer another zone | Not built. A write passes over slow and full members, so it would fall back on its own zone just when the other is in trouble |
| **Copies in one zone count as one, while another is up** | Built. `Zones::count_copies` is the one rule, for writes, surveys and the leader's lookups |

A write that hedges against a slow member has three offers open. So it must count the confirmations by zone too, and not only choose by zone.
When a second zone comes up, the leader forgets what it knew to be saved, as after a loss, and looks it up again.

The price is that a cluster whose only other zone is full saves nothing. We took that, since the promise is what makes a zone's loss safe.
The simulator's seed 2049 showed that price: one full disk held up all results, where a dead one would have held up none. 42e4200f then let such writes stay in one zone, and narrowed the promise and the audit to match.
That was taken back, since a result may be late, but what is confirmed must outlive its zone. The simulator's demand was what was wrong. It now lets that disk stay full, wants `status` to name the cause, adds a machine to the zone, and wants every job to end.
Such a job may give up its saved step to make room for its result, as on any full disks.

The leader's lookups were meant to count by zones, and counted only machines. So what had been written while one zone was up was confirmed after a second had come, before it had spread.
The audit missed it, since it stopped looking at zones for good once any view had shown only one. It now holds all that is newly confirmed to two zones, from 3 s after the last such view.

## Seats
A vacancy goes to a zone with the fewest seats. If some zone has two fewer than another, that counts as a vacancy too: a learner joins there, and the fullest zone then loses its latest seat. The number of voters never falls on the way.
Five keepers stand as 2, 2 and 1, so every majority spans two zones.

If all keepers were leaving, each used to think that it was its turn to tend the roster. Leavers now take turns like the others.

## Records
A second model tested the above, and found that only arrays were in two zones. One zone has a majority of the keepers whenever only two are up, and in a new cluster whose file lists its machines rack by rack.
With the other zone's keeper dead, a job was confirmed, and was then lost with the first zone.

| option | verdict |
|---|---|
| Seat equal numbers in two zones | Not built. The loss of either zone would stop the cluster, and it does nothing before the seats have spread |
| Have each commit wait for another zone | Not built. That a zone is down is itself a commit, so its loss would stop the leader for good |
| Read the others' positions from their reports | Not built. Those come twice a second, and tell what a keeper has heard of, not what it has synced |
| **Hold what the leader says of jobs until a keeper in another zone has caught up** | Built, in `etcd/witnesses`. News of members does not wait. Nobody is asked unless the leader's zone has a majority |

Orders to delete an earlier save wait too. Otherwise the record in the other zone could name a fit's state that is gone.

Zones of 14, 1 and 1 machines had their five seats as 3, 1 and 1, so the first could not be lost. They now have three, and bear one lost keeper instead of two.

## Notice
A node with notice says so in its offer, and the leader shows it as draining. That reuses the drain's moves of blocks, seats and copies, and keeps everything off other nodes with notice. It ends with the process, so nobody must `resume` it.

A drain knows that it is done when its disk is empty. A notice deletes nothing, so it waits until its surveys find no copy lacking, and then counts once more, for writes that were open when the notice came.

Jobs of under 30 core-seconds used never to move. Nodes with 30 s of notice therefore stayed for 17 to 21 s, until such a fit was done, and a shorter notice cut it off. They now leave a node that drains.

The deadline was first a timer on the event thread. A node that hung as it wrote its log, or on its disk as it started, never exited. A thread of its own now takes the signal and keeps the time.

## Checks
A model wrote and ran all of this, on one busy host.

| what | outcome |
|---|---|
| one of three zones of 24 real nodes destroyed, beside five jobs, 20 seeds | every digest right, no operator; the keepers spread again each time |
| the same with the seeds 400 to 419, on a build shortly before 0.4.0 and four overloaded cores | all 20 passed |
| 6 of 24 real nodes with 30 s of notice, all five keepers among them in half of 20 seeds | nothing lost; they left after 3.1 to 8.1 s |
| the simulator's storms with lost zones and notices, 400 seeds with three zones and 200 with two | no promise broken |

A later trial gave notice to all five keepers of 24 nodes that shared four overloaded cores. Nothing was lost, but they took 15 to 28 s.

Those nodes held a few megabytes, on tmpfs. How much a node can hand on in 30 s over a real network was not measured. The simulator's keepers are fixed, so seats are tested on the model of etcd and on real nodes.

## Left
- Jobs are placed with no regard to zones, so ghosts cross them.
