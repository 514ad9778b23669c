# Flips in values that are on their way

## The problem
Of [2,519 flips in real nodes](flips-in-real-nodes.md), five gave a wrong result from memory that no parity covered at that moment.

Our first guess was that they had hit ghosts, between an array and the hash of its message. None had. The loop that packs a ghost hashes the value that it loaded, and the loop that applies it hashes the value that it stores or adds.
A flip anywhere between, in a buffer or in a predictor's past, parts the two hashes. A flip before or after is in an array with a parity. A test now flips each bit of a message in turn.

## What each got

| the flip hit | why it was missed | now |
|---|---|---|
| the wavefront's scratch | a carry waits there for a whole plane, or for the next strip | The carries along x have a running parity in the loop. Those that one strip leaves for the next are XORed as they are left and as they are taken up. In a round it all must cancel |
| a round's seeds | they are copied from the guarded seeds and sorted | They have the parity of the values as they were computed, and after the round that and their order are checked. [Slabs](slabs.md) later did away with that copy. The receivers' seeds are still copied, and had no parity until a model read that change: see `FlippedBits.AreFoundInARoundsCopyOfTheReceiversSeeds` |
| a padded vector | it waits for the neighbours, outside both the registers and the stepper | It takes over the parity of the register or of the pass that it came from. The exchange keeps that running. A gradient's register is sealed with it at once |
| the sources' sums | they were read after the pass's last check | They are checked again after that use. So are the samples, which had the same gap |
| a screening's points | they are filtered, sorted and joined, which no parity follows | A block screens twice, and compares |

Each but the samples has a test that plants the flip there.

## What it costs
Old and new ran together on one core, with `bench larchmont --shape 128 64 64 --blocks 2 1 1 --steps 1200 --round-steps 4`. The new one took 1.8, 1.7 and 0.7% more user time with AVX-512, and 1.7, 0.6 and 2.1% with AVX2. The screening's cost was not measured.

## What is left
The carries along y wait for one row, in the first-level cache, like the registers that the compiler spills. A parity would take four instructions a line, where that along x takes one, and would cover a small part of the bytes: four rows against four planes of a strip. We did not build it.
A loss's temporary vectors, and the few points that the driver screens, are not covered either. The promises name these.
