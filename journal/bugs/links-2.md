# links-2: a slow network held a job of two nodes at 3% of its pace

**Found** by a model that tested links and stalls.

**How it showed.** One of the job's two machines fell to 5 Mbit/s. It was never named, and the job stayed beside two idle nodes.

**Cause.** A link was judged only by its ghosts' trips: the best of three, over 40 ms, against the witness's other peers, by two witnesses. That missed a node with one neighbour, [a lossy one](links-3.md), and [a near one in a job of short rounds](tracks-3.md).

**Fix.** A node also reports the peer whose ghosts take longest on average. If that peer's job leaves its busiest node idle for 30% of the time, the leader holds a trial (`membership/link_trials`). Two witnesses each bounce a short probe 36 times off the suspect, and off another node of its job. The link is slow if the median of nine such laps is five times the other node's for both witnesses, and over 5 ms a trip. Busy cores delay both alike.

**Tests.** `SlowLink.*`, and `network/slow_link_with_one_neighbour`.

**Cost.** A trial sends 2,600 short messages in about 5 s. The cluster holds one at a time. One more field in the report of health.

**Failed attempts.** A trial first waited for all its laps, for up to 30 s. At 5 Mbit/s they piled up, and the job left only after a minute. A lap that is still under way now counts with its age. Long probes missed the lossy machine, probably since TCP mends a loss among several packets at once. With 16 trips, too many of its laps met no loss. With a factor of eight, it passed most trials on very busy cores.

**Left.** A trial blames a machine. One slow link between two otherwise sound machines is not found, nor is a trip of under 5 ms.
