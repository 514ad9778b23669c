# Ten Tusscher: a table that is exact to near rounding

## The problem
After [inlining `exp`](ten-tusscher-speed.md), a forward run was 1.2 to 1.7 times as fast as gotranx's vectorised C, and the aim was 2.
The AVX-512 kernel had 2,950 instructions and took 53 ns a cell-step, on a block that fits the second-level cache as well. So the cost
was arithmetic, and 25 of its 39 exponentials served terms of the voltage alone.

We had dismissed tables as changing the model and putting kinks in its gradient. That holds for the usual linear ones. With degree 7 on
pieces of 0.5 mV, the 27 terms are within 1.6e-14 of their equations, and their slopes within 1e-12 of the value for each mV.

## The options
- **A cheaper `exp`.** A minimax polynomial in base 2 would take about 15 operations for 21. By that count it was too little, and we
  did not build it.
- **Gather each coefficient** (6d08831). That is 216 gathers for a vector of cells. It was slower than no table.
- **Evaluate across functions, then transpose.** A cell's piece holds eight functions' coefficients side by side, so a step of Horner's
  rule is one FMA from memory. We took this.
- **Tabulate `exp(-dt rate)` too.** It would remove 11 more exponentials, but a node would then need a cache of tables by `dt`. We did
  not build it. A short series, for vectors whose arguments are all below 1/16, gains part of the same.

## What it gave
`bench_kernel --model ten-tusscher --ghosts 0 0 0 --depth 1 --steps 8 --block 32 32 64`, in ns on one core of a busy Xeon, the best of
three runs. Each of the first five rows builds on the one before.

| version | forward | reverse | forward, AVX2 | reverse, AVX2 |
|---|---|---|---|---|
| no table | 53.2 | 113 | 87.4 | 163 |
| the table | 40.9 | 112 | 57.0 | 164 |
| no `const` tuples, lambdas inlined, one logarithm for each reversal potential | 40.1 | 88 | 54.7 | 112 |
| logarithms first, then the table, then I_K1, then the gates | 36.3 | 85 | 51.6 | 110 |
| **the short series for slow gates** | **31.8** | **84** | **45.1** | **106** |
| that with gathers | 62.4 | 111 | 78.0 | 127 |
| that with `-fschedule-insns -fsched-pressure` | 31.4 | 80 | 44.8 | 111 |
| that with the gates after the calcium | 34.5 | 90 | 45.1 | 108 |
| that with every cell beyond the table's range | 130 | 193 | 178 | 266 |

- **The table did nothing for the reverse step at first.** Its kernel had over 300 moves of half vectors. GCC 12 keeps a `const` tuple in
  memory, and raising its limits for splitting structures changed nothing. Removing the `const` did.
- **The order of statements matters.** A logarithm feeds I_K1's exponential, which feeds a power and a division. That chain had 43% of
  the kernel's samples outside the table, until independent work stood between its links. Splitting the logarithm's series gained 1 ns.
- **A quarter of the reverse kernel's samples are at its loads and prefetches.** Prefetching the tape closer, or not at all, changed its
  time by under 3%.

Resting cells share a piece, which flatters a table. Alone, a look-up takes 10 to 11 ns a cell with one voltage, and 17 with voltages
drawn at random from -90 to 40 mV. A front through the whole Niederer slab ran as fast as the short, mostly resting job.

## Is it still the model?
We took one step from 200,000 random states with voltages from -150 to 150 mV, and compared it with gotranx's C in `long double`. No gate
differed by more than 1e-15, no concentration by a relative 3e-16, and no voltage by 3e-14 mV. On the slab at 0.2 mm, activation times
moved by at most 4e-14 ms from those of the version before.

A table checks each piece against its functions, and evaluates them directly where one misses. So a model with a kink is slower there
and not wrong. Ten Tusscher's jump at -40 mV lies between two pieces, and all its 512 pieces pass.

## Against gotranx
[The figures](earlier-runs.md#ten-tusscher-against-gotranx) give 2.6 to 2.7 times its speed on the Xeon, and 1.9 in one run of six. On Zen 3 they give 1.8
to 2.1 for a job of under a second, and 2.2 to 2.4 for the slab. We did not find out why the short job is slower there.

We tried to speed the peer up. On the Xeon it took 92 ns as the benchmark builds it, 90 to 96 with GCC's scheduling, 98 to 101 with
Clang and glibc's vector functions, and 108 to 113 with 256-bit vectors.
