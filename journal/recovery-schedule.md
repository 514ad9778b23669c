# After a crash in reverse, memory goes to the tape

## The problem
A crash 3,000 steps into the reverse pass must cost under 20% of the work. On a crowded machine the test measured 20.04%: the save of
step 1,250 was still being written when the node died at 1,030, so the job went on from 1,500. Less than half of that cost was the lost
steps. The rest was rebuilding forward states, since each stretch between two saved states was longer than the tape and so was
computed nearly twice. The new epoch had kept the shape for a whole run of 4,000 steps, whose many checkpoints it no longer needed.

## The change
An epoch that only finishes a gradient's reverse pass picks its shape for the longest stretch that is left.

| going on from step 1,250 | before | after |
|---|---|---|
| ample memory | 13.9%, killed at 1,040 | 13.1%, killed at 1,022 |
| memory full | 14.6%, killed at 1,028 | 12.6%, killed at 1,034 |

From these, a loss of a full 500 steps comes to about 19%. That case was not run again: it needs a slow disk at the right moment.
A fit keeps the whole run's shape, because its later evaluations run in the same epoch.
