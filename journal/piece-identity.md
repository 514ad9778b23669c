# No piece or job is taken for another

## The problem
A piece was named by job, epoch, save, item and block. All are counters, and they begin again in a cluster that is made afresh. In a
trial, a machine that had been off returned with an old checkpoint, the holder took the known name for the same content, and after a
crash the new job ended with wrong bits and exit code 0.

## Options
| option | covers | cost |
|---|---|---|
| the cluster's life in each file's name | a fresh start; it also keeps one life's garbage collection off another's results | none |
| a hash of each piece in the manifest | any recurring name | 17 bytes for each block of each item, in every recorded save. Worked out, not run: at the limit of 32,768 blocks, 13 items fill the 7 MiB that a record may take |
| 64 random bits for each epoch, in its placement and its pieces' ids | any recurring name, also when all keepers' disks go back within one life | 9 bytes for each epoch |

The first and the third are built, and [a shorter form](#names-by-content) of the second.
As a last guard, an offer from a piece's maker carries its checksum, and a holder replaces a copy that differs.

The marks stand after the block's number. At the end of the name, the previous release would parse them as part of the home node, find
that the label differs, and remove the file as damaged (read from its source).

## Names by content
The nonce left one gap: a file with a sound label, the right name and other bytes was loaded. That needs a bug, or a piece that is made
twice with other bytes, so no trial had shown it. The simulator's faults now make such files.

| option | why not, or why |
|---|---|
| one hash for each item, summed over its blocks | It can be checked only once all blocks have loaded, and does not tell which copy is wrong. |
| each block's last piece lists the hashes of its others | The record stays smallest, but a fit's vectors have no last piece, a fallback drops it, and every read waits for it. |
| an index of hashes as a piece in the store | One more synced write before each record, and every node reads it from two holders during a recovery. |
| the record has the first bytes of each piece's checksum, and so does the piece's name | Built. The others were only thought through. |

With the checksum in the name, the store needed one more comparison. Reads, transfers, the scrub and repair then all take such a
file for damaged, and so does a client's download. No byte is hashed twice: the worker takes the checksum that the store took before.

The record grows by 8 bytes for each piece, or 4 above 1,024 blocks. Worked out for 40 items, that is 160 KiB at 512 blocks and 625 KiB at
4,000. A save is recorded as its difference, which has only its two or three new items: about 12 and 47 KiB. The full 16 bytes would pass
the record's limit at 4,000 blocks and 115 items. Short sums do not resist an adversary, and nor does the checksum itself.

## A node that keeps running
I first took disks to be the only carriers of an old life. A running node does keep the others from founding new records. But one that
was paused meanwhile woke with the driver and blocks of the old job 1, joined after a change of leader, and the new job 1 ended with
wrong bits and exit code 0 (four network namespaces, one run). Now:

- workers and the leader hear only members of their own life;
- the leader admits no node whose last news was of another life;
- a node drops its drivers, blocks and fences when its life changes.

The same run then gave the calm bits. Making the whole node again was rejected, since running tasks still refer to its clock.
Not covered: the sleeper's name has been given to a new node meanwhile.

## Inputs
An input was named by its content alone, so any researcher could read it, or learn of it, by its hash. It is now named by its content
and its owner, whom the leader writes into the job. Rewriting the job's hashes would have been less code, but a result's record of
its inputs would then depend on who submitted it. Two researchers who submit one array now store it twice.
