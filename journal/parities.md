# Running parities: exact checks for flipped bits

## The problem

A probe flipped one bit in a node with a debugger. In 0.3.0 the released result was then wrong, with exit code 0: by 1.3e-5 for a flip in the adjoint, 8.2e-10 in an accumulator,
1.5e-4 in a coefficient, and 9.7e-8 in a forward job's voltage. Only a gradient job's state was protected, by the hash that its recomputation must meet.
The aim was to catch 97% of the flips that matter, with no false alarm, for at most 5% of a job's time.

## The options

| option | what it gives | verdict |
|---|---|---|
| hash each array after every round, and again before the next | two more passes over memory for a kernel that makes one | not built |
| XOR a plane as the wavefront enters and leaves it | leaves the inner loops alone. About as many instructions as the chosen way, counted on paper, but blind to whatever is inside the wavefront. In a sheet or a small block that is most of the block | not built |
| the identity coefficients · accumulators = -Σ v · (K p) | an earlier trial in one dense block of 16³ cells caught 234 of 261 flips in accumulators, and 269 of 277 in a computed K p. Its own rounding reached 3e-15 at 64³ cells, against a threshold of 1e-14 | not kept: see below |
| conservation of Σ K v in a forward step | holds for any fluxes, right or wrong, so it tests only the additions that assemble them, and not the cell model. A shrinking box does not conserve it | not built |
| **a running parity of each whole array** | exact, with no threshold | **chosen** |

The chosen rule is that whoever stores a value XORs the old and the new one into the array's parity. With AVX-512 that is one `vpternlog`, and the old value is nearly always in a register already.
The parity is that of the *whole* array: ghosts, sleeping tiles and empty lanes too. That is what made it simple. A first idea was to balance what is stored against what is loaded again, as the trial did,
but then every tile that wakes or freezes, and every ghost that is overwritten, needs an entry of its own. With the whole array there are no cases, and a flip stays visible however often its value is overwritten.
So the arrays are read only when a save has been packed, at the end of a pass, and before a reverse pass starts the state anew.

Three things differ:

- **The tape** is written past the cache, into memory whose old contents nobody loads. A slot has the parity of what was recorded, and the reverse pass XORs what it reads. Gates that are rewound in place are added once more, so that they cancel at the next step.
- **A fold** works in place on the accumulators. It takes the parity of the records that it is about to use up, and reports what it changed in the gradient. Hashing the whole gradient at each fold was estimated at 10% of a banded job.
- **The tangent** has no parity. It only serves `verify`, which a flip makes fail.

## Why the identity was left out

It is the only one of these that sees wrong arithmetic, so this was the real trade-off. For values at rest the parity is strictly better. For arithmetic, a threshold that no sound job passes must bound the rounding of
about 1e7 terms in a block of 128 x 128 x 64 cells. By a rough estimate, and not by a run, it then sees only a term that is off by more than 1e-5, in under half of the reverse pass and in none of the forward one.
That is about a tenth of the faults in arithmetic, for two or three more operations a line and a risk of false alarms. So `docs/promises.md` says that wrong arithmetic is not covered, and that two runs rule it out.

## Two traps

- **A flip to NaN got a sound job refused.** The NaN reaches the neighbours, whose own memory is sound, and the first to finish said that the simulation had blown up. Blocks now only count that, and the driver refuses once all have passed their checks.
- **A new epoch keeps its blocks,** and with them masses, lists and routes, which are made only once. A flip there would have failed every later check. A block that has found one is now made anew.

## What it catches

A timer's signal flipped one of bits 32 to 51 of a nonzero value, up to 0.6 ms after a random round, so mostly in the middle of another. The jobs were banded, with two blocks of 24 x 16 x 16 cells and a save every 128 steps.
The array was drawn first, and then the value.

| job | array | caught, and ended with the right digest | not caught, right digest | wrong digest |
|---|---|---|---|---|
| forward | state, coefficients | 253, 247 | 0 | 0 |
| gradient | state, coefficients, tissue | 388, 410, 141 | 0 | 0 |
| gradient | adjoint, accumulators, gradient | 154, 130, 107 | 0 | 0 |
| gradient | tape | 168 | 2 | 0 |

A fold has a gap that this did not hit: a flip in an accumulator after its parity has been taken, and before it is used. Seeds 1000 to 1999 of `tests/combinations` raised no false alarm, on all three instruction sets and with a plug-in.

## What it costs

The host's speed wandered by a factor of 1.5 between runs, so timing the two programs in turn showed nothing finer. They were therefore run at the same time **on one core**, where they meet the same noise,
and their processor times compared. That is 0.3.0 against fc07d005, on an AMD EPYC with AVX-512. The cardiac job is `adhex bench larchmont --shape 256 64 64 --blocks 2 1 1 --steps 3000 --save-every 500 --threads 1`.

| job | more time, in three runs |
|---|---|
| gradient | 1.8%, 1.9%, 2.0% |
| forward | 1.0%, 2.2%, 3.1% |
| gradient with `ADHEX_VECTORS=avx2` | **5.5%, 6.0%, 6.6%** |
| acoustic forward, 192 x 192 x 128 cells | 3.9%, 5.0%, 5.3% |

So AVX2 misses the aim. It needs two instructions for each value, on twice as many vectors, and has no register to spare. By samples, the accumulators take 2.5% of the job, the reverse pass's cells 1.6%, and the forward passes' 1.2%.
Reading the arrays at saves and at the ends of passes took 0.5% of a job with blocks of 128 x 128 x 64 cells.

On another machine, four threads ran `--shape 256 128 128 --blocks 2 1 2` in turns: 45 to 66 s before, and 47 to 70 s after. The five quietest runs of each had means of 45.9 and 48.3 s, which is 5%. It ran no slower when held to AVX2.

Two tries to make AVX2 cheaper failed:

- Computing an element's modes before loading its accumulators, to shorten their lives, changed nothing beyond noise.
- GCC regroups the XORs and spills their terms. An empty `asm` after each XOR stops that, and made the job **14% slower** still, and 10% with AVX-512. Why was not looked into.

What is left to try there is the second option above, for the accumulators alone: a quarter of their XORs in rounds of four steps, at the price of its blind spot.
