# remnants-9: two kinds of slow link were not found

**Found** by a model that tested what [links-2](links-2.md) and [nurses-4](nurses-4.md) had left.

**How it showed.** A job stayed at 2 to 5% of its pace if only the link between its two machines was slow. It also stayed on its busiest machine, if that one's link had been bad from the start.

**Cause.** A trial's laps ran only to witnesses, so they never crossed the first link. The second looked like a network that is narrow everywhere, since no fellow had ever carried more.

**Fix.** If the short laps settle nothing, and the suspect moves under 2 MiB of ghosts a second, laps of long probes follow. Each carries what the suspect does in 4 s.
A fellow that is quick with it has shown that it can carry more. A lap between the suspect and the node that complained counts as slow if it takes over 2 s, and five times as long as both their laps with a witness. The suspect then takes the blame, so that the job leaves it.

**Tests.** `SlowLink.BetweenTwoSoundMachinesIsLeft`, `SlowLink.OfTheNodeThatSendsTheMostIsFoundThoughItWasNeverQuicker`, and the two cases in `network/`. There the laps with a witness took 0.04 to 0.11 s, and the slow ones had not ended when they were judged.

**Cost.** Up to 24 MiB for a trial, of which the cluster holds one at a time. A machine with one slow link is called slow for all jobs, for a minute at first.

**Failed attempts.** Loading a link that was already full brought nurses-4's false alarm back, probably since the load took the place of the ghosts by which the next trial judges. So a link whose short laps are slow is not loaded.
The first form passed in the simulator, and found no slow link at all on processes. It read the clock twice for a lap's stamp, and the simulator's clock stands still within an event.

**Left.** A link that carries more than 2 MiB a second is never loaded, since on starved machines there is always some trial under way.
