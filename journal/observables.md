# One Observable for each kind of output

## The problem
A review by a model counted 47 files that knew whether a beat yields times, traces or both. A `Measure` handed back `2 * loss_sums + 2` sums by position. The evaluation was a part of `driver::Program`, whose 115 methods shared all its state.
An ECG fitted none of it: it is summed over all blocks before its loss.

## What was built
- An `Observable` has no state. It names a kind's arrays, gives their shape, and makes a block's `Sampler` and `Loss`. Each of those has its transpose in the same class. `BySample` takes the tangent and the seeds from one function of slopes, so they can't disagree.
- Sums have names, as in `sums.times.weight`. They still travel as one packed list, because a coarse grid's sums are joined to the fine grid's by position.
- `sweep::Outputs` took the readout and the losses out of `Block`. `driver::Stages`, `Evaluator` and `Screener` left `Program`.

Of 60 random jobs of `tests/combinations`, the 45 that need no plug-in kept their digests, with fits, trust and error bars among them.

## Where a summed output lives
| option | verdict |
|---|---|
| every block has the recording, and computes the loss | It saves a stage. But each block would smooth 256 leads several times in each evaluation, and made-up recordings would have to be handed to all. Not built |
| the driver computes the loss | It has no inputs, no registers and no parities, and could not save the output. Not built |
| **the first block holds the output and its recording** | Chosen. They are then registers like any other, so saves, teams, digests, pauses, trust and error bars needed no new code. It costs two more stages for each beat |

A block's samples are its share of the sum, and its pull is the whole derivative. So `verify`'s inner products add up rightly over the blocks as they are.

## What went wrong
Traces and signals then got one loss, which zeroes a row's gaps before it smooths. The slope that sets the regulariser's weight was taken from that row, and so became a jump at every gap. The weight came out up to 16 times too high.
No test that had been run failed. Only the comparison of digests showed it, in 4 of those 45 jobs. A test now compares the weight with and without gaps.

## What is left
The job file's reader, the doubts, `BeatOutcome` and the reference still name each kind. The first three have other keys and words for each. The reference is meant to be independent.
