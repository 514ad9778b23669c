# The checkpoint schedule

## The problem
The reverse pass needs the forward states in reverse order. A block of the Larchmont run cannot keep
4,000 of them, and a node may be given little memory. A crash must find the schedule's place in what
was saved.

## The choice
Griewank's binomial schedule, over segments of several rounds. One segment is recorded on a tape and
then reversed. Two numbers describe every case: the stored states and the tape's length. A whole run
on tape, the two-level scheme with one recomputation, and classic revolve are the same code.

The cursor is a few integers and a stack of stored rounds. The usual recursive
form keeps that place on the call stack, where it cannot be saved.

## What the published counts count
The known least counts (15 steps for 10 steps and 3 states; 7,870 for 4,000 and 128) leave out the
recorded run of each step. With a tape of 1 the cursor's `advance` actions equal all eight values
that the test lists, and `computed_rounds` is that plus one `record` for each round. So "7,870"
is 11,870 computed steps. Two levels with a tape of 63 compute 7,937 from 63 stored states. At about
the same memory, a tape saves a third of the forward work.

## Details that cost something if wrong
- **Segments are counted from the end.** The last segment is recorded in the first sweep and never
  recomputed, so it should be full. The first is recomputed most often, so it should be the short one.
  Among the optimal places for a checkpoint the cursor takes the latest, which gives the first
  segment the most repeats, and makes the cost a closed formula. A beat with no slack for a loss spreads them instead ([late-1](bugs/late-1.md)).
- **The last segment needs no stored state, and a single segment needs none at all.** The checker
  rejects a store that is never read and a restore that changes nothing. It also rejects each
  schedule with any one action dropped.

## Choosing the shape
Taking the fewest computed rounds would fill all memory to shorten one recomputation by a few
percent. We assumed, and did not measure here, that first touching a page costs about as much as
computing its contents. So the rule is: tape everything up to 64 MiB a node; otherwise the least
memory that recomputes nothing twice; otherwise the fewest rounds. Only about 2 sqrt(n) shapes can
win. A million rounds on a thousand budgets take 10 ms.
