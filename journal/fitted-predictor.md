# A fitted predictor needs a shorter past

## The problem
Coding and decoding were 40% of packing, and mostly waited for the predictor's past: up to six words for each value, at each end, and once more in a recomputation. Simply keeping less would cost bytes, at 7 ns each.

## The options, offline
We dumped one tile in 48 of the remote links of `bench larchmont --shape 256 128 128 --blocks 2 2 2 --round-steps 4`. These are the bits for a value of the forward voltage, heads and widths included, with the best choice for each tile and round.

| rounds of past, at most | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| a polynomial times an exponential, as before | 40.7 | 28.1 | 25.3 | 20.9 | 18.0 | 16.0 | 14.6 |
| with up to three differences along x and y, and two along z | 30.0 | 22.3 | 19.4 | 16.7 | 14.9 | 13.7 | 12.8 |
| weights by least squares, on all 256 values | | 28.3 | 22.0 | 17.8 | 14.8 | 13.1 | 12.2 |
| on two runs of 8 | | 28.2 | 22.1 | 18.1 | 15.2 | 13.7 | 12.9 |
| **on four runs of 4** | | 28.2 | 22.0 | 17.9 | 15.0 | 13.4 | 12.5 |
| on eight runs of 4, and then a difference along x or y | 34.6 | 25.6 | 20.4 | 16.6 | 14.1 | 12.7 | 11.9 |

The voltage's adjoint takes 12.6 bits with six rounds and the old guess, and 14.1 and 13.1 with three and four fitted ones. Each seed is an impulse, which no past foretells.

We had hoped that differences in space would do away with the past. They are worth only one or two rounds of it, and need a tile's shape, which real tissue lacks. Fitted weights are worth as much, and know nothing of shapes.
They also stop a high order from magnifying the rounding, and find a gate's exact decay from one round.

## How long a past
The sender adds a price for each round to the bits that it expects. Replayed on the dump, for all four fields:

| price, in bits | 1 | 2 | 3 |
|---|---|---|---|
| at most five rounds: bits; words of past | 9.44; 2.04 | 9.57; 1.89 | 9.80; 1.78 |
| at most six | 9.24; 2.13 | 9.40; 1.95 | 9.66; 1.82 |

Letting a past shrink by only one round at a time changed nothing.

## What was built
At most five rounds, at a price of 2 bits. The sender keeps the sample of one more round, which tells it whether a longer past would pay. Each weight is sent with only as many bytes as it gains.
The lattice is taken from the sample too. The loop that codes a tile also rebuilds it, and only if that differs are all its values searched.

| ghosts, MB | before | now |
|---|---|---|
| `--shape 512 256 128 --blocks 4 2 2`, on four nodes | 5,000 | 4,737 |
| `--shape 256 128 128 --blocks 2 2 2 --steps 1400` | 944 | 858 |
| `--shape 75 61 43 --seed 7`, in rounds of 8 | 90.0 | 81.6 |
| the real ventricles at 0.25 mm, forward, 2,000 steps in 6 x 6 x 5 blocks | 227 | **233** |

So real tissue lost 3%. We guessed that its small parts could not pay for their weights, and priced a weight by the part's size. That changed nothing, and the cause was not traced. The shorter past is the other suspect.
The time is in [the entry on packing](packing.md).
