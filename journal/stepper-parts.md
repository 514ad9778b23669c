# The stepper in three parts

## The problem

`model::Stepper` had 19 methods, and handed out raw pointers. Ghosts, the band and snapshots each looped over its arrays, and `Passes` kept the list of free slots on its tape. So work on packing,
on the tape's memory or on a GPU would all have met in the same files. Checks for flipped bits needed every write to an array to pass through few places.

## What was chosen

| part | job |
|---|---|
| `halo::Route` | only the geometry: runs of memory |
| `halo::Field` | the loops that pack, unpack, take, add and hash one array along a route |
| `model::BlockState` | a block's vectors, as fields. It also wakes a tile, and measures how far one is from rest |
| `model::Tape` | the slots, by round. A stepper asks for as many doubles as its awake lines need |
| `model::Stepper` | the passes |

`Stepper` has left `equation.hpp`, which plug-ins and most sources include. So a plug-in needs no header of `halo`, and a change of the stepper recompiles little.

## What was not done

- **Abstract classes for a GPU.** With one implementation they would be a guess. `Field` and `BlockState` are the only two that would need a second.
- **`BlockState` owning the memory.** Each stepper staggers its arrays against its coefficients within a page, and the footprint counts those pages. So a stepper still allocates them, and tells `BlockState` where they are.
- **Each block subtracting its own tape from its share of the node's memory.** A thin block's tape is mostly ghosts, so it would be left no room for checkpoints. `Passes::share_memory` still uses the node's sum, by `Budget::beside_tape`, until a node has one pool.

## What it changed

No digest, in banded, dense, forward, `verify`, fit and acoustic jobs. The kernel's loops were not touched.
