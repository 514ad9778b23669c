# core-4: survivors held two jobs' memory at once

**Found** by a model, that tested the core.

**How it showed.** A job lost a node and waited for it. The next started on the others, which took 750 MiB of their 500.

**Cause.** A worker keeps an ended epoch's blocks for 15 s, and the leader takes that memory for free.

**Fix.** When a job begins on a node, other jobs' kept and preloaded blocks go. So do those of an epoch that ends within a second after, since an order can overtake the leader's notice.

**Test.** `KeptBlocks.*`, and the case `waiting_jobs_blocks_overrun_memory`.

**Cost.** Of two jobs that recover on one node at once, the second loads its blocks again, and has lost its cached ghosts.
