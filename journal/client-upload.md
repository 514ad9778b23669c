# Check first, then ask, then upload

## The problem
A job's inputs may be far larger than the client's memory, and most submissions of a sweep repeat most of them. A piece's name is its
hash, which is known only once the piece has been cut from the user's array.

## The options
1. **One pass.** Cut a piece, ask whether the cluster has it, send it if not. It reads the arrays once. But it makes a call for each
   piece, and a NaN in the last block is found after everything else has been sent. `adhex run` would have to start its nodes before it
   knew that the job was sound. We did not build it.
2. **Two passes.** Check and hash everything, submit the small job, and let the leader answer with the hashes that it lacks. Then cut
   those pieces again. Bad input never reaches the cluster, and unchanged inputs cost one call.

We chose the second. Up to 256 MiB of pieces are kept from the first pass, so that ordinary jobs are cut only once. The hash also guards
the gap between the passes: an array that changes in it is refused, since the wanted piece never appears.

## What it costs
A forward job with two float64 fields, on three local nodes. The 32-core machine had a load of about 45, so these are single, noisy runs.
Memory is the client's peak anonymous memory.

| cells | inputs | `check` (one pass) | first `submit` | `result` (one array) |
|---|---|---|---|---|
| 256 x 256 x 128 | 0.13 GB | 0.18 s, 338 MiB | 0.55 s, 322 MiB | 0.19 s, 37 MiB |
| 512 x 512 x 320 | 1.3 GB | 0.70 s, 360 MiB | 6.6 s, 862 MiB | 2.8 s, 50 MiB |

A pass takes about a tenth of the large submission. The memory of a submission is the pass's own, the kept pieces, and at most 256 MiB
on their way out.

An input that no job names is collected after five minutes, and a large upload can take longer. Without a lease its first pieces would
be gone when its last arrived, for ever. So the upload asks after all of the job's inputs every 75 s. No test runs that long.

## The second pass, and page faults
The second pass ran all of the first again: the stability limit, which assembles every element's tensor, and the doubts' survey. It now only
cuts. In `check`, half of the time was the system's, since each block's arrays went back to it and were faulted in again: 3.1 s of 6.3 for
34 million cells, and 0.95 s once the allocator kept them. For 0.6 GB (`bench/transfers.py --shape 384 256 256`, two alternating runs):

| processor seconds | before | after |
|---|---|---|
| `check` | 4.0, 4.4 | 2.6, 2.7 |
| `submit` | 8.1, 8.2 | 4.6, 4.6 |
| `result` | 2.8, 2.8 | 2.3, 2.3 |

The machine's load was about 100, so wall times said nothing: `submit` took 6.6 and 6.7 s before, and 5.2 and 7.0 after. The peak memory of
`check` rose from 0.6 to 1 GB; the default blocks also changed between the two builds. Nothing is sent until the first pass has ended, which is
about 60 processor seconds at 537 million cells, by scaling. Large jobs are now [sent during it](users-clock.md).

The first benchmark shifted one random plane by a value for each x. Blocks then repeated along a diagonal, were sent once, and made `submit`
look as cheap as `check`.

## Waiting for the result
The client asks for the status with a patience of 250 ms, and the leader answers at once when the job is released. So the interval
paces only the progress line. For a gradient on 32 x 32 x 32 cells and 500 steps, `submit` and `result` together took 0.38, 0.38 and
0.47 s, of which the job itself was 0.29, 0.28 and 0.37 s.

## Refusing before reading
Only `run` asked early whether a grid could fit, and only after the whole mask. The job is now vetted each time the number of blocks read
doubles, since blocks only add to its needs. `submit` asks the cluster for its nodes only for a job of over 4 GiB. Asking always would
add the largest of the leader's answers to every small submission, to spare it a second of reading. It was not built.

## Inputs that die with their nodes
`adhex run` exited 3 once the three holders of an input had died. Submitting the job again was the simple way, but drops the saved steps.
An input is not lost until its holders are forgotten, and it is the client that forgets a temporary cluster's nodes. So it sends the
missing pieces first, and the job goes on from its save. No node's code changed.
