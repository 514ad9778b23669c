# One TLS connection for each pair, with fragments that take turns

## The problem
A machine of the Larchmont run trades about 300 MB/s each way on the cores that also compute, and a
reverse save puts 268 MB on the same link as the ghosts and the heartbeats. The transport has to be
cheap, must not let a save delay a heartbeat, and must notice at once when a cut has healed.

All figures are from `bench/link_bench.cpp`: two processes on loopback, 3 s a run, on a 32-core Xeon
that had a load of 8 to 20 from other work. "A byte traded" is the event thread's time to receive one
byte, copy it and send it back. Loopback leaves out a real network card's cost.

## Asio's TLS stream, or OpenSSL on the socket
`asio::ssl::stream` moves one 16 KB record at a time through a pair of memory BIOs, with a system call
for each. `TlsStream` lets OpenSSL read 128 KB ahead and gathers 128 KB of records for one `send`.
The first is in commit a59db50 (`bench/asio_stream_bench.cpp`). Three alternating runs, ns a byte traded:

| message | `asio::ssl::stream` | `TlsStream` | `TlsStream`, malloc untuned |
|---|---|---|---|
| 87 KB | 1.14, 1.17, 1.15 | 0.93, 0.93, 0.94 | 0.97, 0.95, 0.95 |
| 600 KB | 1.38, 1.28, 1.32 | 1.18, 1.29, 1.15 | 1.28, 1.22, 1.31 |
| 4 MB | 1.67, 1.68, 1.41 | 1.37, 1.75, 1.49 | 1.43, 1.80, 1.60 |

`TlsStream` moved 530 to 920 MB/s each way on one thread. We expected Asio's copies to cost much more
than they do: the gain is 19% for short messages, about 10% at 600 KB, and lost in the noise at 4 MB.
AES-128-GCM alone runs at 4.9 GB/s here, which is 0.41 of those nanoseconds. `TlsStream` stays for the
gain, and because it needs no event loop: the blocking `Caller` drives the same `Wire` with `poll`.

Raising malloc's mmap and trim thresholds cut the event thread's page faults at 600 KB from 77,000 to
164,000 a run to 2,700. The time gained is about 5%, inside the noise. It costs two calls, so it stays.
These runs had a trim threshold of 128 MiB; it is now 64 MiB, to keep less memory outside jobs' budgets.

## Short messages behind long ones
A second connection for bulk would double the handshakes and sockets, and a store's acknowledgement
would still queue behind its pieces. We did not build it. Instead a message is cut into 64 KiB
fragments, each channel's short and long messages are separate lanes, and the lanes take turns.
`TCP_NOTSENT_LOWAT` keeps the kernel from holding megabytes that we can no longer reorder. With twelve
4 MB messages under way, an empty message went there and back in 0.5 to 0.9 ms (p99 5 to 8 ms).
The price is that a short message can overtake a long one, which `Host` allows.

## The event thread among busy compute threads
Two processes on two cores, each with two spinning compute threads, and 600 KB messages. Two runs:

| compute threads | MB/s each way | round trip, median (ms) |
|---|---|---|
| nice 0 | 250, 299 | 0.8, 9.8 |
| **nice 5** | 437, 454 | 0.5, 0.6 |
| nice 10 | 543, 635 | 0.5, 0.5 |
| nice 19 | 763, 750 | 0.4, 0.5 |
| `SCHED_IDLE` | 845, 852 | 0.3, 0.5 |

The lower the priority, the better the link, but the less a job gets on a machine that runs anything
else: by the scheduler's weights, a thread at nice 5 has a quarter of a contested core, and one at
nice 19 has 1.5%. Nice 5 is the mildest that we tried which clears 300 MB/s. No setting cured the tail:
with no bulk traffic the p99 stayed at 4 to 10 ms.

## After a cut
TCP doubles its pause between retries, so a connection stays silent long after a cut heals. We dropped
all packets in a network namespace while one host sent a message every 100 ms. Seconds from healing to
the next message, one run each:

| cut (s) | 2 | 4 | 8 | 15 | 30 |
|---|---|---|---|---|---|
| TCP's own retries | 1.2 | 2.6 | 5.3 | 11.6 | 24.5 |
| `TCP_USER_TIMEOUT` of 3 s, then redial | 1.2 | 0.4 | 0.5 | 0.8 | 0.2 |

The timeout is 1.5 times `silence_seconds`, so a link loses its queue only after the failure detector
has already given up on that peer.

## A mistake
At first a node sent on whichever link to a peer had most recently finished its handshake. A test that
dials a stale address showed the flaw: the node that now listens there adopts the link, the dialler
finds the wrong name and closes it, and the good link has been displaced. A link is now adopted once it
has carried a message.
