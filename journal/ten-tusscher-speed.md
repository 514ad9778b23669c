# Ten Tusscher: fewer exponentials and divisions

## The problem
The forward step should be twice as fast as the fastest peer. It took 174 ns against 113 for gotranx's C, vectorised with glibc's
`exp`. Half of our time was in SLEEF's `exp`. Its portable functions use no FMA, and each call spills every vector register.

## The options
- **SLEEF's inline headers.** Debian's package has none.
- **SLEEF's FMA functions.** The portable build could not give their bits.
- **Our own inlined `exp` and `log`**, from a Taylor series and `fma`. That is code which a library should own, but it is under 100
  lines, and a test holds it to 2 and 3 ulp. We took it for this model alone, so no other model's bits moved.

With it, sigmoids whose width divides a common one became powers of one exponential, and each gate's limit and time constant became
fractions that share one division. The equations keep their published constants.

## What it gave
`bench_kernel --model ten-tusscher --ghosts 0 0 0 --depth 1 --steps 4`, in ns on a busy Xeon. The first row is an earlier measurement
at a lower load. The three changes were made together, so we don't know each one's share.

| version | forward | reverse |
|---|---|---|
| SLEEF, and the equations as published | 128 | 205 |
| inlined, with fractions, and a common width of 120 mV: 43 exponentials and 29 divisions | 60 to 63 | 128 to 148 |
| the same with `-fschedule-insns -fsched-pressure` | 58, 58 | 135, 136 |
| the same with `-fschedule-insns` alone | 61, 59 | 181, 180 |
| no such flags, and a common width of 840 mV, which saves four exponentials (2374311) | 58, 58 | 126, 127 |
| that on AVX2, at a load near 90 | 93 | 197 |

We guessed that the series' long chains left the core waiting. Interleaving them gained only 5% forward, so the flags stay off.

Powers up to the 168th multiply the exponential's rounding error. On 12 x 8 x 8 cells and 2,000 steps, activation times moved by 1e-15
of the largest and the gradient by 4e-15.

## Against gotranx
| machine | adhex | gotranx, vectorised |
|---|---|---|
| the Xeon, at a load near 90 | 55, 83, 67 | 120, 92, 93 |
| an idle AMD EPYC guest (the first of three runs was not kept) | 101, 104 | 123, 122 |
| another, Zen 3 with AVX2 | 121, 124, 113 | 174, 149, 134 |

That is 1.2 to 1.4 times as fast, so this missed the aim. The peer does no diffusion, and our time is the whole job's.
[A table of the voltage's terms](voltage-tables.md) later replaced the fractions and the common width.
