# 16 and 128 real machines, against 0.3.0

## The questions
[The last run](sixteen-machines.md) on 16 machines of 4 cores gave 1.56 times 0.3.0's speed for a first job, and 1.26 for a later one. Since then the band is narrower, the loops are leaner, and moves and first touches have changed.
One host can't show what those gain together, since its network is loopback and its cores are alike.

1. On 16 machines and a spare, is a first job now 2.2 times as fast, and a later one twice? What share does it compute, and does it move?
2. Is a job back within 4 s of a kill in reverse? How many gradients an hour do [four users](jobs-in-pairs.md) get?
3. Is the full Larchmont run 2.2 times as fast on 128 such machines? It has not run since 0.3.0.
4. Does [relaying](relaying.md) pay there? By its rule they are near the line.

The targets are set for those sizes, so no smaller cluster answers this.
