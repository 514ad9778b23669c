# The user's own clock: sending during the check, and fetching less

## The problem
Five gradients of 512 x 512 x 256 from Python, each with a new field, should take half of 0.3.0's time with all transfers. The job itself is to take about half, so the client has only a few seconds for each.

A real client's link carried about 300 MB/s. So of [the full-size job's](../docs/performance.md) 12.9 GB each way, the download's 42 s were the link's limit, and the upload's 64 s were 43 on the link and 21 before it.
Only two things can help: fewer bytes, and computing while the link is busy.

For each evaluation of a function, the client used to copy the field, check and hash all six fields, ask the leader, cut them all again, send the new one, and fetch the gradient and the map.

## What was built

| change | what it gains alone |
|---|---|
| **Pieces are sent as they are cut** (`EarlyUpload`) | the check and the upload overlap, and a job of over 256 MiB is cut once and not twice |
| **Only the wanted arrays are fetched.** The outcome has each array's part of the digest, so the rest and the loss are still checked | by count, half of the download for one parameter, and a third for two |
| A piece's SHA-256 is remembered by its XXH3 | hashing fell from 14% of the client's samples to 7% |
| A function does not copy its argument or its result | two serial copies of a field |
| A `Job` copies large arrays on all cores, into huge pages | not measured alone |
| Python's module reuses freed arrays | page faults were over a third of the samples. A check now faults in about 400 MB, of which 256 are the kept pieces |
| A block's samples for the doubts begin with the cut-off of those before | they were a tenth of a check in blocks of 64³ |

[The first design](client-upload.md) sent nothing until all was checked. That still holds below 64 MiB. A larger job that is refused now leaves pieces, which are collected after five minutes, and need not be sent again if the job is mended sooner.
Its refusal may also come later, since the check waits for the link.

Sending ahead could bring back [rooms-5](bugs/rooms-5.md), since the leader does not know the job yet. So the client borrows room, and gets it only while all that is coming fits in a third of the free disks. Otherwise it goes the old way.

Asking for each piece whether it is missing would have each of a thousand nodes call twenty others. But a field is nearly always all new or all known. So an answer is trusted for twice as many pieces as the last equal one, and the submission mends any wrong guess.

## Together
`bench/users_clock.py --shape 256 256 128 --blocks 4 4 2 --steps 8` is an eighth of the cells. The client and three nodes shared four cores of a busy machine, on loopback, in three alternating runs. The last row of the table above came after these.

| | 0.3.0 | 5405d6c7 |
|---|---|---|
| the client's processor seconds, for setting up and five gradients | 20.4, 18.2, 20.8 | 11.9, 11.8, 13.6 |
| seconds, in which the nodes compute too | 17.9, 17.6, 17.8 | 14.9, 14.7, 15.7 |

Loopback shows neither the overlap nor the smaller download, so **the target is not measured.** By the link's rate, five gradients at full size still move 3.2 GB first and then 0.5 GB each way, or 27 s in all.

Submitting 98 MB in 4,096 blocks to three nodes on one busy disk took 6.8 and 7.6 s, and 16.2 s with 0.3.0. That gain is from [the batches](small-pieces.md).

## What is left, and what was not built
- A check is still far from the memory's limit: about 130 ns for a cell of six fields, where reading them takes about 5. No part is over a sixth; the stability limit is the largest. On four cores that is about as long as sending one field, which it now overlaps.
- Skipping unchanged fields altogether. The stability limit and the doubts need them beside the new one.
- Coding the arrays on the link. We guessed at a quarter for smooth doubles, and did not try it.
- The command still writes every array of a result.

**A wrong guess.** Reusing freed arrays seemed at first to gain nothing. The trial had eight blocks, and the client started sixteen threads on its four allowed cores, so no array was ever freed before the last was taken. It now counts the cores that it may use.
