# residue-7: one flipped bit in reverse discards every saved step

**Found** by a model working as a tester, from a known suspicion.

**How it showed.** Reverse step 1,024 of 4,000 was saved when a bit of a conductivity flipped. The job went back to step 0 and redid 10,432 steps. A kill there redid 48.

**Cause.** Every failed check gave up the beat's saves.

**A failed attempt.** After a first failed check of memory, the job went on from its last save. The guess was that a block runs every such check before it hands over its part of a save.
It does not, and the job returned wrong gradients and frames: [steps-1](steps-1.md). So the change was undone.

**What a sound fix needs.**
- Each save checks everything that a pass reads, including the block's tables of cells and the boxes in `Cells`.
- Trust is granted check by check, and not by the exception's type. The parity of the padded vectors can fail at a pass's end from any earlier misplaced write, so it says nothing of when the flip came.
- A test flips bits all over a block's memory, lets a save be recorded before the flip is found, and compares the result's bits.

**A second attempt** does not need every save to check everything. It asks of each failed check whether it proves that its own flip came after the last save. If so, going on from that save is what a crash at that moment would have done. Three checks prove it, and only if the parity is off by exactly one bit, since any other difference may be a late effect of an older fault:

- `sweep/guard`, if the same arrays have passed it earlier in this pass. Each save runs it, and a wrong running parity stays wrong. The first check of a pass proves nothing: the tissue, for one, is read before the forward pass and checked only in reverse.
- The tape. Only the round that checks a record reads it.
- Checkpoints and midpoints, which now have a parity (`sweep/coded_state`). It is compared whenever one is restored or saved.

If another block reports a flip with no such proof, that one counts.

**Tests.** `Flips.BetweenFrequentSavesAreRepairedAndMostlyFromTheLastOne`, and `flipped_bits/one_flip_in_reverse_costs_the_whole_run`, which now redoes 512 steps. Three campaigns ran with a save every 16 steps, and compared the digest and all values:

| flips | in | would have mattered | went on from a step | began the pass again | crashed | wrong |
|---|---|---|---|---|---|---|
| 775 | arrays of values | 120 | 81 | 39 | 0 | 0 |
| 500 | indices too | 81 | 44 | 25 | 12 | 0 |
| 600 | the whole heap | 41 | 17 | 11 | 13 | 0 |

Their jobs are cardiac, with sleeping tiles. No campaign has had a stencil model or signals.

**Cost.** A checkpoint is read once more when it is made, restored or saved. Two messages have one more flag.

**On real nodes,** a model that tested the fix made 1,246 flips in the mantissas of doubles, in 133 jobs. Of 274 recoveries, 256 kept their saves, and every result had its bits.

## The tables of cells

Since [retries-1](retries-1.md), every save checks them, and they never change. So a parity that is off by one bit proves a flip after the block's last save, even at a pass's first check (`Block::check_cell_tables`). It does not overrule another check of memory that has already failed without such proof.

**Tests.** `RegisterFlips.InTheTablesOfCellsSpareTheSavesIfOneBitShows`, and `flipped_bits/flipped_table_costs_the_whole_run`. One campaign flipped bits of these tables alone, in 16 simulated jobs with a save every 16 steps. Of 400 flips, 193 would have mattered. 154 were repaired, 139 of them from a saved step. 39 crashed their process, and none gave a wrong result.

**Cost.** None.

## What 0.5.0 left open

A flip in a register, a cached ghost, a padded vector, the job's description or the driver still costs the beat: `flipped_bits/flipped_map_costs_the_whole_run`. None of their checks gives the proof:

- A save checks only the registers that were read since the last check, and a pass may keep a pointer into one, such as a lead field. Sparing the saves would rest on an audit of every such pointer. That is the guess which gave [steps-1](steps-1.md).
- The padded vectors have one running parity, which is compared at the pass's end.
- The others have hashes, which can't tell one flipped bit from a late effect of an older fault.

## Closed

Now [each save checks all that it rests on](../saves-check-their-ground.md), and all five kinds spare the saves.

**Tests.** `RegisterFlips.*` and `Parities.*` now require that of every flip that they plant, and `Flips.BetweenFrequentSavesAreRepairedFromTheLastOne` allows no pass to begin again.
