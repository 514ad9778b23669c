# Moves that cost no work, and saves on full disks

## The problem
Testers showed that turns, resizes and drains lost work with no fault: a few steps often, and everything on tight disks. Each order to yield had a deadline, and any record ended the epoch.

## Moves
An order has a deadline only if something forces it: a notice, parking, a node that stalls, or the end of the saves' numbers. A job that can't compute for 10 s is also stopped. Any other order ends the epoch only at the record of the save at which the blocks have halted (`driver/departure`).

- Blocks halted only at the pacer's saves. Short beats and a fit's iterations have none, so they would never have moved. The blocks now also halt at the save that opens a beat, and at an iteration's.
- With a small `save_every` and slow disks a write is always under way, and the pacer ordered nothing. For a move it now orders a save behind those writes.
- After three failed halts the driver calls the move off, and says for a minute that it can't save. The leader then asks another job.
- A first try said that a fit can't save whenever it had skipped a save for lack of room. That changes several times in an iteration, so such a fit never moved. It now counts as able until its first search is over.

At first, parts that drift apart also halted only ahead of the fastest, so as to repeat nothing. That kept drains and turns waiting for a whole beat ([rota-1](bugs/rota-1.md)). The slower parts now halt at a save that the fastest has passed. Ending at any record, as 0.6.0 did, would lose the slowest part's steps too, and those are the ones that take time.

## Saves that find no room
The first try freed checkpoints at the first failed save. Two fault tests showed the mistake: where other files fill the disks for a moment, that costs recomputation and gains nothing. It now takes failures for 4 s, on disks whose room is taken by pieces.

Third copies could have been kept out of the checkpoints' room from the start. But how much room jobs will want is not known, so they make way on demand instead.

Counting third copies as room in a node's check of its own disk failed too. One of two zones holds its only copy of each piece, and can give up none. The warning of a full zone was then missing.

## Resizes
A simulated run showed a job that was stopped 186 times for more machines, and got none. The scheduler planned the resize after it had found the waiting jobs that can't use their dues, and placed the job before that. The job now gets the size that it was stopped for. After a resize that changes nothing, it waits ever longer for the next.

A banded job that went from 64 machines to its unit of 29 recomputed 1.8 times, while new jobs on 29 recomputed once. It had kept each block that could stay. On under half of its nodes it is now dealt anew.
