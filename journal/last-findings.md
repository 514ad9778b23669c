# The findings that had no case

The README listed these from reading, or from one run. A model tried each on the real programs. Each has a case in `tests/bugs/features`, and each one's control holds.

| bug | from | what the case shows | why it is not fixed |
|---|---|---|---|
| remnants-1 | [seams-3](bugs/seams-3.md) | A job that was shown as archived is lost with the machines. Beside the empty folder its id has jumped | The nodes see exactly what they see when an operator moves the archive or empties it, and both must work. A folder's device or inode would bar those too |
| remnants-2 | [a lead](leads-fixes.md) | A flip in the driver's digest of a finished movie leaves the job `done`, and `result` refuses it | It is one of many such values, so a check of it would only fit the case |
| remnants-3 | [passes-2](bugs/passes-2.md) | Step 1,024 was saved, and a crash goes back to 0. That is with 30 or 70 MiB left on each disk. With 9 or less, the job kept its step and waited | The other choice is to wait, perhaps for ever |
| remnants-4 | [stokers-1](bugs/stokers-1.md) | Python's preview comes 39 s after the signal. The command's comes after 21 | not tried |
| remnants-5 | [nurses-2](bugs/nurses-2.md) | One node of five is left, and another user's job is not served | `_exit` runs no handler. Not tried |
| remnants-6 | [receipts-3](bugs/receipts-3.md) | Another user's job of 2 s is still queued after 120 | not tried |
| remnants-7 | [turns-2](bugs/turns-2.md) | A job that fits the three sound machines is refused | not tried |
| remnants-8 | [pulls-3](bugs/pulls-3.md) | A site that starts no front in the true tissue is not named | not tried |
| remnants-9 | [links-2](bugs/links-2.md), [nurses-4](bugs/nurses-4.md) | One job stays at 5% of its pace. The other stays on its slow node for two minutes | not tried |
| remnants-10 | [tracks-2](bugs/tracks-2.md) | The job stays at 53% of its pace | Trials on busy cores scatter too widely |
| remnants-11 | [attics-2](bugs/attics-2.md) | An archived job counts as behind at 23 of 90 looks, and a mount is blamed | not tried |
| remnants-12 | [rooms-7](bugs/rooms-7.md) | 14 of 96 pieces have over three copies for a minute | not tried |

[remnants-13](bugs/remnants-13.md) is fixed.

## What did not show

**Wrong cells behind an unnamed weak site.** In 50 random sheets with a lone pinned site, the unnamed ones had at most 1.3% of their cells off by a factor of 1.4 and trusted. That sheet has as many with the true stimulus. So remnants-8 claims only the missing name.

**Side-by-side beats with a record over 2 MiB** ([recovery-13](bugs/recovery-13.md)). A piece adds at most 8 bytes, so that takes 260,000 pieces. A beat keeps about the square root of its steps as checkpoints, and beats run side by side only if threads outnumber blocks.
So it takes about 1,000 blocks and threads, and 65,000 steps. A try with 32 beats of 4 blocks would have reached a tenth of that size, and was given up.
