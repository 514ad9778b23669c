# tracks-3: a machine with 30 ms of added round trip held every step

**Found** by a model that tested wide jobs.

**How it showed.** A job on four machines kept 20% of its pace, and no node was named.

**Cause.** Any trip of under 40 ms was taken for harmless, though this job's round took 4 ms.

**Fix.** That of [links-2](links-2.md).

**Tests.** `SlowLink.OfAFewMillisecondsIsFoundIfRoundsAreShorter`, and `network/far_machine_holds_every_step`.

**Cost.** As for links-2.
