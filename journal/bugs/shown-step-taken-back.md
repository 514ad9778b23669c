# The audit took a step that was taken back for a new one

The simulator's seed 146 failed with "a shown step was recorded with input ... synced on 1 machines".
One of an input's two holders was down, and the other's disk had just failed to read it. The leader rightly kept step 16 as the shown one, through seven later saves.
Then a bit flipped, and the failed check took the shown step back to the start of its beat, as docs/promises.md says. The audit wanted two live copies for every change of the shown step.

The audit was wrong: such a step claims only a part of what was shown already. Showing nothing instead would have satisfied it, and withdrawn a fit's confirmed iterations.
It now treats the step as one that stays shown, which needs two disks but not two live ones. That holds only in the epoch of a failed check, at the start of the same beat, and with no piece that the earlier step lacked.

## A step that was shown and never recorded
Seed 52324 was the system's fault. While the records were slow, a save came, an answer to `status` was made, and a check failed. The save and its taking back shared one transaction, after which the answer went out with a step that no record had ever held.
Nothing was lost. A change that takes a save back now begins a new transaction.
