# The hash of messages, the ledger and recomputed states

## The problem
[Packing one tile at a time](packing.md) changed a value's term to a word plus the product of its halves, and a cell's key to 32 bits (c1e398cd). No release had it.
We guessed that it missed the worst damage once in 2^32 times, and weakened the promise to say so. **That guess was far off.**

A flip in one half changes such a term by a multiple of the other half. Keys rise evenly with the cell, and cells at rest or rounded ones share their low halves. So the same change in four cells often cancels.
We filled eight cells with all 256 arrangements of two values: 0 and 1, a value and its negative or its double, and 1 with each bit flipped. That includes swaps, shifts and zeroing.
**147,219 of 565,248 arrangements had the hash of an earlier one.** Cells 2^32 apart also had one key. A dropped or repeated value was always found, by the count.

## The options
"Two flips" is how often the same flip in two cells cancels, for the worst bit tried. We sorted the changes of 2^22 cells and counted the equal and opposite pairs, for each bit and three masks of sign and exponent. The first row had 2^18 cells and five bits.

Times are nanoseconds of processor time a value, for packing and unpacking faces four cells deep, across x and across z. They are medians of five alternate runs on one core of a heavily loaded EPYC. Runs of one variant differed by up to a factor of two.

| term | two flips | in the cache, x and z | from memory, x and z |
|---|---|---|---|
| a word plus the product of its halves | 2^-32 | 0.28, 0.38 | 1.34, 2.40 |
| 0.3.0's: a product of 128 bits, folded | 2^-36 | 0.93, 0.75 | 1.64, 2.72 |
| the same from four products in vectors (9b59178f) | 2^-36 | 0.65, 0.76 | 1.46, 2.76 |
| three rounds | 2^-22 | not timed | not timed |
| **four rounds** | **none in 2^43 pairs** | **0.49, 0.60** | **1.41, 2.63** |

A round is `word ^= low half x an even constant`, and the halves are swapped between rounds. Handing 0.3.0's scalar product its words through the stack was slower than taking them from the register.

## The choice
Four rounds, with keys of 64 bits. They are one to one, so any change of one value is always found, which 0.3.0's term did not ensure. They tell all the arrangements apart.
For eight bits at the ends of the halves (0, 1, 31 to 34, 62 and 63) they missed none of 2^51 pairs each. That is a measurement, and no proof of 2^-64.

We meant only to go back to 0.3.0's term, and took it to be good for 64 bits. It failed the new test of two flips: a flip adds a constant to its product, so only the carries and the fold vary.

## The cost
About 0.2 ns a value in the cache, and 5 to 10% of moving cells from memory, which is within those runs' noise. On packing's timed job that would be 2 to 5 of 85 thread-seconds. The job was not timed again.
A run's entry has 16 bytes in place of 12, and a part's 32 in place of 24.

## The planted bugs
`add-drops` and `add-repeats` had come to strike an array's first four values, which a cruder check would also see. All three again strike the one value in the middle, and a unit test tries every place.
