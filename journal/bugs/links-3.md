# links-3: a machine that lost a tenth of its packets held every step

**Found** by a model that tested links and stalls.

**How it showed.** A gradient on five nodes kept 15 to 35% of its pace, and no node was named.

**Cause.** A link counted with the best of three trips, but a round waits for its worst message.

**Fix.** That of [links-2](links-2.md). Most laps of 36 trips meet a loss.

**Tests.** `SlowLink.ThatLosesATenthOfItsPacketsIsFound`, and `network/lossy_machine_holds_every_step`.

**Cost.** As for links-2.
