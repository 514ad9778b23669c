# The kernel on a full machine: a tenth from the caches, and nothing from the loops

## The problem
A gradient's cell-step took 60 ns on 32 busy threads and 87 on the ventricles, where one thread takes 24. We aimed for 1.5 and 2 times that speed, and **missed both by far.**

"Zen 3" is an otherwise idle guest with 32 hardware threads and AVX2. Its host has other tenants, and one build's runs differ by up to a quarter.
"Zen 4" is a loaded guest with `ADHEX_VECTORS=avx2`. There all variants of `bench_kernel` shared one core and began each pass together, and two copies agreed within 2%, or 4% at worst.

## The roofline
With general fibres, the mathematics needs 57 vector operations for K v, and 8 for the cell. In reverse it needs 43 more for the elements' sums. Masks, parities, the gates' replay and the contraction bring
a gradient to about 310, or 6 ns of a core that does four a cycle. Ghosts and empty lanes multiply that by 1.2 on a slab and 1.3 on the ventricles.

A streaming loop on all of the Zen 3's threads gets 40 GB/s each from the third-level cache, and 3.7 from memory. A gradient's 148 bytes then take 40 ns. These probes (02659f3c) ran twice with `--steps 16 --band 96 --threads 32`:

| | ns |
|---|---|
| as it was | 58.8, 60.6 |
| coefficients from the third-level cache, with wrong results | 48.8, 49.8 |
| from one plane | 42.6, 43.6 |
| a tiny block without ghosts, so about 43 with them | 36.0, 36.0 |
| no fetching ahead at all | 61.8, 60.1 |
| a span of 0.3 MiB; of 0.7; of 4 | 68.6, 61.4; 60.6, 63.0; 87.1, 81.3 |
| lean | 67.1, 68.7 |

So the loops cost 43 ns, since two threads on a core do hardly more than one, and memory adds 17. With no memory at all the gain would be 1.4.

**Fetching ahead gained nothing there.** We timed each step of a round on the Zen 4. Where the third level was quiet, the first step took 88 cycles a line and the others 66, against 173 for the first without fetches.
Where it was busy, the first took 247 with fetches and 259 without. So what is fetched too early seems to leave the cache before its use.

## What was kept
No change moves a bit.

- **Each array is fetched one front before its use.** All had been fetched two planes ahead, which only the voltage needs. The cells' sums and fibres had waited six fronts, and the contraction now fetches them itself.
- **Strips hand on only the carries of listed lines.** They had cleared, noted and fetched a whole row of cold memory for each slice, however little of the row was awake.
- **The switch is settled once for a line,** and not for each of its vectors.

| time on the Zen 4, over that before | solid | planar, banded | a curved wall, banded |
|---|---|---|---|
| the switch | 1.00 | 0.97 | 0.99 |
| the fetches alone, in a trial for dense blocks | 0.98, 0.97 | 0.99, dense | |
| all three | 0.98 | 0.96 | 0.95 |

The switch's gain is within the noise, and the carries were not timed alone. All three together, on 32 threads of the Zen 3, in turns:

| `bench_kernel --steps 12`, ns | before | after |
|---|---|---|
| `--block 64 128 64 --band 96` | 66.5, 73.4, 57.4 | 60.5, 60.7, 55.3 |
| `--block 64 96 192 --wall 40 --band 40` | 80.4, 81.6, 69.1 | 66.1, 73.7, 62.1 |

That is 1.04 to 1.22 times the speed. The old build ran again half a minute later, and took 72.1, 67.9, 61.6 and 86.0, 67.8, 72.6. So once the host alone gave as much.

## Against Devito
`bench/versus_devito.py` ran whole dense gradients on the Zen 3, in turns, before (2eb4fb54) and after (72a45e17). Figures are ns of one thread for a cell-step, and the gradients agree to 4e-14.

| | Devito | before | after | times Devito | the aim |
|---|---|---|---|---|---|
| one thread, 128 x 128 x 64, its stencil form | 46.8, 46.2, 47.0 | 25.0, 25.2, 27.5 | 24.5, 25.4, 27.1 | 1.8 | 2.5 |
| 32 threads, 256 x 256 x 128, its element form | 154.4, 139.5, 138.9 | 100.6, 73.4, 75.0 | 66.9, 68.2, 67.0 | 2.1 | 3 |

So one thread gained nothing, and a full machine 1.12 by the medians, or 1.08 in the worst pair. The ventricles were not timed after the change.

## What an instruction costs
We added 48 idle instructions to the forward step's 340 for a line, on three cores of the Zen 4.

| no-ops | logic | additions | multiplications | loads | stores |
|---|---|---|---|---|---|
| 0.97 to 1.04 | 1.03 to 1.10 | 1.02 to 1.12 | 1.06 to 1.14 | 1.15 to 1.19 | 1.20 to 1.27 |

No one unit binds, and a load or store costs twice an operation. So we traded loads and stores for arithmetic, and that failed too: the chains grow longer, or the registers spill.

## What failed
The first eight are in dfd2a095, behind macros. On the Zen 3, none of those that ran there could be told from the kept loops in six runs.

| idea | time of a gradient on the Zen 4 |
|---|---|
| both faces straight from the cells, by unaligned loads, with none stored | 0.95 to 1.03 |
| and the masks on the six coefficients, in place of the seven modes | 0.97 to 0.98; it needs all that a line may read to be finite |
| and no store of gates at rest | 0.97 to 1.05 |
| and the sums along z by shuffles, in the same loop | 1.00 to 1.05 |
| and batches of 8 or 32 lines | 0.97 to 1.03 |
| faces kept in registers, and shuffled | 0.98 to 1.02 |
| faces and masks loaded once for their two uses | 1.00 to 1.04 |
| coefficients fetched into the first level, 12 lines ahead | 0.99 to 1.00 |
| no masks at all, as a bound | 0.94 to 1.03 |
| no parities of the elements' sums, as a bound | 0.97 to 1.02, so they stay whole |
| the next plane fetched into the first level, or only every other line of it | 1.01 to 1.11; 1.10 to 1.15 |
| a real load after each fetch, in case the cache drops unused lines | 1.10 to 1.22, forward |

We found no factorisation of the element with fewer operations. An assembled stencil has 27 multiply-adds, but 54 loads and 13 stored weights.

## Not built
- **Skipping lines at exact rest.** In the first 2,400 steps of the ventricles, 77% of the computed lines are below the gate's switch, and 14% are exactly zero. We put the gain at 8% of a forward pass.
- **Skipping empty halves of lines with AVX2.** They are 8% of all halves there, and the branch could not be predicted.
- **Voltages read in place on the tape,** for at most the replay's 5%. **Resident element sums** would have to be lean's too, since both modes have the same bits.
- **The carries along x** still span a strip's whole rectangle. Clearing and noting all carries is up to 6% of the kernel where rows are 400 cells long and sparse.

## A faint gradient
One conductivity's gradient was over 1e-12 from the reference's where it was far smaller than the other's. We judged both by a complex step through an independent assembly in long doubles, for a plane front along x.

| relative error | 0.5.0 | reference, before | kernel, before | reference, now | kernel, now |
|---|---|---|---|---|---|
| by `sigma_l`, a sheet, fibres `[1e-9, 0, 1]` | 3e-15 | 1e-15 | 2e-7 | 1e-15 | 2e-15 |
| by `sigma_t`, a strand, `[1, 0, 1e-7]` | 2e-2 | 2e-2 | 1e-9 | 2e-15 | 2e-15 |
| by `sigma_t`, a slab, `[1, 1e-4, 0]` | 2e-13 | 3e-13 | 2e-13 | 2e-13 | 2e-13 |
| the same with `[1, 1e-6, 0]` | 4e-11 | 2e-11 | 5e-11 | 5e-11 | 5e-11 |

**Both were wrong.** The kernel's stereographic fibre held a small part only to 1e-16 of the whole. It now keeps the two smaller parts over the largest, in the same bytes.
The reference and the tangent took the derivative by `sigma_t` as one minus a square, and so did all of 0.5.0, which therefore agreed with itself. They now add the other two squares.
What is left in the slabs is common to both, and we take it for the rounding of the voltage.
