# Rounding, for fewer bytes

## The problem

On 16 machines a core spent 11 s packing and about 15 s on the network and saves, beside 37 s in the kernel. The band had saved no ghost bytes: it leaves out the cells that code best.
Most of what was sent were bits that no result needs. Ahead of a front `v` is 1e-14 to 1e-3, with 53 bits each, and the band itself drops all below 1e-14.

## What was built

1. **The voltage is rounded** after every fourth step, to 2^-58 of its range, in the kernel and in the reference.
2. **The codecs count in steps of the grain,** which they find in the values: a predictor in time for ghosts, and differences within a tile for saves.
3. **The adjoint is rounded** in the ghosts before each scatter-add, and in the owned cells after each fold.

## What each change gains

`bench larchmont --shape 128 128 64 --blocks 2 2 1 --round-steps 4 --steps 2400 --nodes 4 --threads 1 --save-every 256`. Bytes repeat exactly. The seconds are single runs on a machine with a load of 50 to 170 on 32 cores, so differences of 10% mean nothing.

| | ghosts, MB | saves, MB | packing, thread-seconds | saving |
|---|---|---|---|---|
| 0.3.0 | 606 | 311 | 4.8 | 0.3 |
| the checks for flipped bits, and 1 | 678 | 306 | 4.4 | 0.6 |
| with 2 | 497 | 264 | 4.8 | 0.8 |
| with 3 | 240 | 226 | 5.0 | 0.7 |

Rounding alone **costs** bytes: the old predictor works in logarithms, where a coarse grain is noise. The second and third rows have one digest, so the codecs lose nothing.
On 192 x 160 x 64 cells, 4,000 steps and eight nodes, ghosts fell from 2,250 to 915 MB and saves from 624 to 462, before the predictor's past was shortened (below), which adds 1%.

**Packing did not get cheaper on AVX-512.** In a profile the two ends of the predictor fell from 1,679 samples to 1,317, and finding the lattice and weighing the tiles added 258. They wait for memory: the past is up to 48 bytes a value, where it was 32 read and 32 written.
Reading only one more round than the last order needed should save a fifth of that, by the orders' counts. It cost 2 MB of 238, and its gain was lost in the noise. The rest must come from packing a plane while it is in the cache.

| ns a value, in the cache | old predictor, coding + decoding | new, first written | new |
|---|---|---|---|
| AVX-512 | 1.9 + 1.8 | 2.0 + 1.1 | 2.1 + 1.1 |
| AVX2 | 6.0 + 4.4 | 17.7 + 11.2 | 2.9 + 1.6 |
| plain | 5.3 + 4.3 | 11.1 + 8.9 | 5.7 + 2.7 |

The first version used 64-byte vectors everywhere, as the old predictor does, and GCC 12 keeps those in memory on narrower processors. The loops now take each instruction set's own vectors. All three wrote the same bytes for 600 messages and tiles.
AVX2 has no conversion between doubles and 64-bit integers, so all convert by additions.

## The floor

Of 185 million ghost values, 130 million were in parts that are not uniform, at 14 bits each. Each carries new rounding noise of about a step, or 2 bits, which nothing can predict: 33 MB, a seventh of the 229. That floor is out of reach, since
the rest is the front's own news, which only the sender's cells determine. With this predictor, an ideal coder would save the heads, the widths and the slack in each group of 16: by estimate 2 bits of the 14. So the code is about 1.2 times its misses' entropy.

Of the saves, 90 MB are partial gradients, 53 checkpoints, 30 adjoints and 28 chunks and samples. **The partial gradient is not rounded.** A prototype did that, and reached 0.6 of the old bytes where this has 0.73. But an absolute grain is unsafe for a field whose
gradient is small because the field hardly matters, and one relative to each tile would save about 5 bits of 50. A fit, which returns no gradient, could bear the absolute grain.

## The voltage's grain

The kernel adds 1.5 x 2^52 grains and takes them off: two instructions, on one step in four. The prototype compared and blended, so as to leave larger values alone. Without that, a value just under a power of two may lose its last bit.
On ten slabs of 197,000 cells the times' RMS error against the dense run rose from 6.9e-16 to 8.2e-16 ms. Their mean shift was -1.0e-17 ms, and -1.3e-17 without rounding, each with a standard error of 1e-17.

On 655,000 cells, with dense reruns switched off and the adjoint rounded too, the gradient was off the dense one by 4e-16 far from a fit, 2.5e-14 with 1 ms of noise, and 1.9e-13 with 0.1 ms. The dense digest was 0.3.0's.

## The adjoint's grain

It is 2^-56 of the seeds' scale, over the tile's departure from rest, and at least 2^-50 of the tile's largest adjoint.

- **The scale** is the RMS over all cells of the loss's derivative by the times, from three exact sums. The RMS residual would be wrong: weights, and points that no front reaches, can make it any size.
- **The weights** are taken from the state as a round is taped, so a recovery finds the same. They need nothing from the cell model but its initial values, so plug-ins have them too.
- **A scar breaks the weights.** Beyond one the voltage is small because the conductivity is, and its derivative by that conductivity is not. With two cells of 1e-12 S/m and a later stimulus behind them, the gradient was **9e-9** from the reference.
  The scale is now divided by the conductivities' contrast, and that error is 2e-15. The first test of this passed without the fix: its scar was six cells thick, and let nothing through.
- A source's onset has the same fault with no such bound, so only fits round with sources. Cotangents and traces are never rounded.

The first build lost the band's totals in a pause, which measures again with no forward pass. The tests of pauses found it.

## Not done

- Rounds of 1 or 2 steps send unrounded voltages on most rounds, so their forward ghosts keep the old predictor. That includes ten Tusscher's, whose voltage has few bits below the grain anyway.
- A fit's coarse grid could take a far coarser grain, and rounds no adjoint.

## A second look

A model that wrote none of this tried to break it.

- **One digest.** A slab of 150 x 36 x 17 cells in six blocks, with rounded adjoints, had one digest and receipt on 1, 2 and 6 nodes, on AVX-512, AVX2 and plain code, and on a mixed cluster through two kills in reverse, with ample and with little memory.
- **The reference.** Twenty-one aimed jobs were at most 1.3e-14 from it, but for one at 3.8e-13. That one's gradient nearly cancels, and it had slept only because reruns were switched off.
- **Memory.** The predictors' past is six words where the plan counted four. With two thin blocks, all awake and a limit of 570 MiB, a node took 594, where 0.3.0 took 564. The plan now counts the six for any job that may sleep. That job's limit is then 618 MiB, and the nodes took 588 and 629, within the slack that the manual states.
- **Rounding makes thin paths err sooner.** Without it a narrow front keeps the dense run's bits for a while. Six jobs with a scar near the stimulus were within 3e-15 of the dense run in 0.3.0, and 100 to 100,000 times further with rounding (scaled to the same residual). See [the dense reruns](dense-reruns.md#hidden-paths).
