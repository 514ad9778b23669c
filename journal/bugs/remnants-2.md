# remnants-2: small values had no check against flipped bits

**Found** by a model that flipped bits in real nodes, and by reading.

**How it showed.** A flip in the driver's digest of a finished movie left the job `done`, and `result` refused it. Flips in a sampler, the stepper's numbers, a round's crossings and a block's sums each changed a result once.

**How the others were found.** A campaign over the whole heap seldom hits a small value. So a preloaded `malloc` noted which call made each live allocation, and `Flips` drew a call site first, then a word that was neither 0 nor an address. It drew only from the folders that compute or drive a job, with a save every 16 steps. That tool reads the program's symbol table, and is not committed.

| code | flips | mattered | repaired | wrong | no result | crashed | began the pass again |
|---|---|---|---|---|---|---|---|
| the known kinds fixed (drawn from `worker` too) | 2,400 | 187 | 125 | 2: tables of rows | 20 | 40 | 7 |
| and rows, tiles, and a single bit as the cause | 2,400 | 209 | 160 | 3: the elements' order, the driver's placement twice | 14 | 32 | 0 |
| and those, arrays' names, cached rounds | 4,000 | 391 | 337 | 2: a set of tiles, waiting sums | 7 | 45 | 1 |
| and those, counts of exchanges | 4,800 | 433 | 349 | 1: a loss's electrodes | 9 | 74 | 3 |

Each row has new seeds. The last find was fixed too, and no campaign has run since. Each round found one more kind, so others probably remain. On the last row's code, 2,000 flips anywhere in the heap gave no wrong result: 115 mattered, 63 were repaired, 51 crashed and one had no result.

**Fix.**

| what | its check |
|---|---|
| the evaluator's bands, width and frames' digests | the program's seal |
| the `SaveTracker`'s lists | a seal round each of the driver's actions |
| the driver's placement and last record | with its copy of the job |
| totals that wait for a pass, for a neighbour or for the slowest block | `model::Watched`, and seals in `Block` and `StageTotals` |
| a block's digests of frames; the tiles' thicknesses | a running sum of fingerprints |
| the stepper's numbers, rows and sets of tiles; a round's crossings; a loss's electrodes; cached rounds | parities |
| the rule's table of tiles | a parity from each decision to the next look, so it is read twice in eight steps |
| a sampler | none: it is made for each use |
| a table of rates' own parity | it is taken anew after a repair. Before, one flip there failed every later job of the node |
| arrays' names, counts of exchanges | each is held twice, and compared |

**Tests.** `Parities.*`, `Outputs.AFlipInWhatIsKeptOfTheFinishedFramesIsFoundAndSparesTheSaves`, `RegisterFlips.InAnArraysNameDoNotGetTheJobRefused`, and the case `flipped_bits/flipped_digest_of_a_finished_movie`. The smaller parities have only the campaign.

**Cost.** Not timed. No check reads more than a few words for each tile or row of cells.

**Left.**
- Addresses, and the counters and names by which work is scheduled. They gave the rows' "no result": the job stood still or was refused. The campaign does not tell which.
- A flip in a schedule's list of checkpoints still costs the beat.
- The campaigns' jobs are cardiac gradients and forward runs. None had a stencil model, signals or a fit.
