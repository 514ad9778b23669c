# Moving pieces between nodes

## The problem
Pieces run from a few bytes to about 100 MB, and messages may be lost. A timeout can't tell a lost
piece from a slow one, and sending a slow one again makes the link slower. A whole piece in one
message would also hold up the ghosts behind it.

## What was built
The receiver pulls chunks of 512 KiB, at most 8 at a time from one peer. A piece of one chunk travels
inside the offer, so a small save takes one round trip. Nothing is sent again on a timer: the caller
polls every 200 ms, and repeats only the calls that the peer says it is not serving. In the simulator,
16 MiB over a link of 400 kB/s takes over 40 s and sends less than 256 KiB extra.

Silence is counted in unanswered polls. Counted in seconds, a node that was paused would blame all its
peers on waking.

## Joining the chunks
At first (fbbae09) the receiver joined the chunks into one buffer, checked that, and wrote it. One
buffer kept the code simple, and the guess was that the copy would cost under 1% of a run. A profile
showed the copy at 3.7%, and the kernel's zeroing of fresh pages at 20%.

Now (77dd9bb) a copy stays a list of chunks, which are hashed as a stream and written as they came.
Only a reader joins them, and only if they did not come from one buffer.

    adhex bench larchmont --shape 256 256 64 --blocks 2 2 1 --steps 200 --save-every 20 --nodes 4 --threads 1

| | CPU samples, in thousands | seconds |
|---|---|---|
| joined | 178, 173, 170 | 11.2, 11.0, 11.7 |
| as they came | 142, 141, 146 | 9.8, 11.0, 8.6 |

The runs alternated on one overloaded machine (a load of 50 on 32 cores), so the samples say more than
the seconds. This run saves 3.6 GiB, far more often than a real one.

## Checking inputs at each submission
A submission relies on two sound copies of each input, so each copy was read and hashed, once for the
client's question and once for the leader's. Resubmitting 1.3 GB spent about 3 s on that, on a loaded
machine. A copy over 512 KiB is now trusted for a minute after it was written or checked. Damage within
that minute is no different from damage just after the submission, which repair has to handle anyway.
