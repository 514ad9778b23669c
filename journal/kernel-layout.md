# Pencils: a layout in which empty space costs nothing

## The problem
Tissue fills 12% of the box around real ventricles, and dropping only the empty blocks of an 8 x 8 x 8 cut
leaves 4.8 computed cells for each tissue cell. The prototype kernel spread each whole row over a vector's
lanes. That made every load aligned, but such a row cannot have a gap.

## The options
| layout | empty space | lane shifts for each vector | built |
|---|---|---|---|
| a row spread over the lanes | computed and stored | only at a row's ends | the prototype |
| pencils: 8 cells along z, running along y | skipped, a line at a time | 3 forward, 5 in reverse | yes |
| pencils, with the neighbours of each stored too | as above, but more memory | the same | no |

A pencil reads its neighbours at x + 1 and z + 8. The obvious way to make that safe is the third row of the
table, which stores a whole empty pencil above each wall. It is not needed: an element that touches a missing
neighbour is inactive and has zero coefficients, so it may read any finite numbers. A missing neighbour is
the pencil itself, which happens to be just what a sheet's thin axis needs as well.

That leaves the sign of a zero, which does depend on what was read, and which the ledger's hashes would see.
Adding the stimulus, +0 where there is none, removes it from the voltage; `accumulators()` adds +0 too.
Stores are masked to the cells that a step can compute, so no ghost drifts from round to round.

## What it costs
`bench_kernel --block 56 56 56 --blocks 8 --ghosts 0 0 0 --wall W`, a curved wall askew to all axes, on a
busy Xeon:

| wall | lanes for each tissue cell | gradient, ns for each tissue cell-step |
|---|---|---|
| solid | 1.00 | 10.6 |
| 40 cells | 1.06 | 11.0 |
| 14 cells | 1.27 | 13.1 |

On a solid 128 x 128 x 64 block with ghosts, the first pencil kernel (b5f5dbf) was clearly slower than the
prototype: 15.1 against 11.9 ns, most of it in reverse. [kernel-traffic.md](kernel-traffic.md) follows that up.
The two were not compared again under one load with ghosts, so the price of pencils on solid blocks is not
known exactly.

## Vectors without a library
The kernel needs about ten operations that depend on the instruction set, and they fit in
`numbers/lanes.hpp`. Highway was the alternative. It was not tried, because its multiply-add is not fused on
targets without FMA, and cell models would have had to be included once for each target's namespace. Instead
each model's file is compiled three times, and a test checks that the wide builds define no function that
other code could be linked to.
