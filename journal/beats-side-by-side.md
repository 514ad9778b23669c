# Beats side by side

## The problem
A block runs on one thread at a time, and a job's blocks are part of its bits, so a job of two blocks and four beats used two
threads of any cluster. Its beats are independent but for the sum of their gradients.

## Teams in lockstep
We considered two designs and built one (f835a5f).

**A child job for each beat**, with its own driver, epochs and saves, would let a fast beat run ahead and a fault touch one beat.
But the records, the queues, `status` and garbage collection would all have to learn of children, and each evaluation of a fit
would send its fields through the store. We did not build it.

**Teams** are copies of the blocks under one driver, with the same stages, ticks and saves. To the planner, the post and the
archive they are more blocks, and local recovery works within them. No stored format changed: the number of teams is the length
of a placement, and the three new fields default to one beat at a time. The price is that a turn waits for its slowest team.

## A team with no beat
The first plan was to let the number of teams change only where no saved step depends on it, and to fall back when the nodes
could no longer hold them. The last, partly filled turn was a second special case: a save is complete when every block has made
it, so an idle team would have to abstain in the archive, in the merging of reports and in the slowest tick.

One rule removed both. A team with no beat repeats the turn's last one, from that team's saved pieces, and is not counted. Then any
number of teams can go on from any save, the leader needs to know nothing of saves, and a job never goes behind its saved position.
It wastes threads that the job holds anyway: a third more work for three beats on two teams.

## Moving arrays
If every team sent to the first at once, each of its blocks would hold up to 63 whole arrays. The copies of a block stand in a
line instead, and each trade moves one array one place. The first team receives as many bytes as before, in the beats' order, and
no block holds more than one that is on its way. The line as a whole carries about T/2 times as many bytes. We did not time the
two against each other.

## What was wrong at first
- **A fit's receipt differed, though its digest did not.** The regulariser's exchange is hashed with the block's last beat,
  which for the first team was no longer the job's last. Three beats on two teams passed by chance, since the first team runs
  beat 2 there; three teams did not. The exchange is now named after the job's last beat, which keeps the old receipts.
- **Lockstep is only nominal.** Blocks of one team stay within a few rounds of each other, but nothing ties two teams together
  within a pass. The pacer orders a save just ahead of the fastest block and gives it up after 8 s, so a team that lags by more
  never hears of a save in time. With one team at a quarter of the speed, a simulated gradient recorded 3 saves in 1,610 s. Orders
  now stay valid until the slowest team has passed them: 46 saves in 1,723 s. Holding the fast team back would keep the usual
  interval, but needs a new way for a block to wait, beside replays that also wait.
- **Every block rolled back** when one was lost, with the right bits. A survivor reported its place without the number of beats in
  its turn, so none matched. Only the test that counts replayed blocks saw it.

## Numbers
[Another page](earlier-runs.md#beats-side-by-side) has the table. From one node to four, in three rounds on a machine that was busy with other work,
a forward job was 2.1 to 2.8 times as quick, a gradient 2.3 to 2.9 times, and a fit 1.4 to 3.4 times. All digests were equal.
The ideal is 4. We don't know how much of the gap is the load, and how much the saves and logs that one node does not make.

The simulator's jobs now have up to four beats, and some of those only one or two blocks. Seeds 0 to 3,999 pass. 665 of them ran
teams, in 2,047 epochs, and 27 changed the number of teams in a running job. That is few, so the promise tests change it after
every save and at random instants.
