# flips-1: a flipped bit in a copy of the job changed the result

**Found** by [flipping bits in real nodes](../flips-in-real-nodes.md): 8 of the 14 wrong digests.

**Cause.** The job lies in the leader's call and its table, the driver's assignment, the optimiser's settings, the coarse plan, each node's setup and ops, and each block's problem and grid.
Numbers such as `dt`, the threshold and the spacing were copied again into the kernel, the readout, the loss and the band's rule. Only arrays had parities.

**Fix.** Each holder takes a fingerprint of its copy, and compares before a save, a result or a refusal counts. Three derived numbers are now read from the problem, and the others have a parity or a fingerprint.
A leader can't give itself a failed check, since each new epoch would get the same wrong job. It resigns before it records anything more.

| option | verdict |
|---|---|
| one checksum of the encoded job, which travels from the client to each block | Not built. The leader, `verify`, a fit's sources and the coarse grid each change the job on the way, and a release that drops an unknown field would raise false alarms |
| compare after every stage | Not built. A job of a thousand beats has a long description and thousands of stages. A flip stays, so the next save finds it as well |
| **each holder compares at each save** | Chosen. It leaves the time in which a message is encoded, sent and decoded |

**Tests.** `Parities.AFlipInABlocksCopyOfTheJobIsFound`, and the cases `flipped_bit_changes_the_job` and `flipped_bit_in_one_copy_of_the_job`.
