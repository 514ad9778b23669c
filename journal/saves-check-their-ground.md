# Each save checks all that it rests on

## The problem
A flipped bit in a register, a cached ghost, a padded vector, the job's description or the driver was found, but cost every saved step of the beat ([residue-7](bugs/residue-7.md)).
Each check had to prove by itself that its flip came after the last save, and only four could. An earlier attempt trusted all saves, and gave wrong gradients ([steps-1](bugs/steps-1.md)), because one table was checked only between passes.

## The rule
Whatever a save rests on is checked after its use and before the save is handed over. A flip that a check finds has then reached no save, so sparing the saves is the default (`model/guarded`).
Only a parity that is off by several bits, with no single bit anywhere to explain it, still costs the beat. So do a damaged message and a recomputed state that differs, since a faulty processor may be their cause.

| memory | how a save is known to be sound | bytes that a save reads for it |
|---|---|---|
| registers | every save checks those that the beat has read | see below |
| cached ghosts | each replay is held to the sender's hash, which it passed once | none |
| padded vectors | they live between saves, and are checked after their last use. The partial gradient is the exception, and the guard has it | none |
| the tissue | it is checked once the coefficients are assembled, and a forward pass reads only those | none |
| the job's description, in blocks, nodes and the driver | it was already checked before each save and record | none more |
| the driver's program | a record is made from a copy, which the `SaveTracker`'s seal covers | none |

With the tissue checked early, the guard no longer needs to know whether it has passed before. So a flip in the first stretch of a reverse pass, or just after a recovery, spares the saves too.

## Which registers
`adhex bench larchmont --shape 48 48 24 --blocks 2 1 1 --steps 1000 --save-every 128` ran with a counter in the checks. These are mean MB for one block's save. The fit had `--iterations 4 --exact`.

| | gradient | fit |
|---|---|---|
| the guard's arrays, as before | 3.64 | 3.35 |
| and the registers read since the last check, as before | 0.05 | 0.04 |
| **or those that the beat has read** | **0.55** | **0.47** |
| or all sealed registers | 1.55 | 4.11 |

All three were counted in one run, so the last was never a build of its own. It would more than double what a fit's checks read, and grows with the history and with every beat's maps. A register that the beat has not read can't be in its saves.
The chosen one adds 13 to 14%: 40 bytes a cell in reverse, and next to nothing forward. It needs no audit of the pointers that a pass keeps, except the lead fields', which outlive a beat and are among the guard's arrays. Time was not measured, since the machine was busy.

Reading the cached ghosts at each save was the first plan. It would read up to all of a node's spare memory each time, and show nothing that a replay does not.

## A flipped index spoils other arrays
The first campaign still gave up saves after flips in tables of cells, routes and lists. The kernel follows the flipped index, so another parity is off by many bits, or a message fails its hash, and that was reported first.
Now a block whose check fails looks for a single flipped bit in all its memory, and reports that as the cause.
