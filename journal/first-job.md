# A first job is placed by trials of speed and samples of tissue

## The problem
On 16 machines of 4 cores, `bench larchmont --shape 512 512 256 --blocks 4 4 4` left the mean core idle for 55 of 120 s, and a cluster's
first job was up to 30% slower than a later one. A later job knows two things that the first lacks: the nodes' speeds, and when each
block is awake.

## How we measured
Every figure here is **simulated**, and none is from real machines. A discrete-event model of the job, fitted to the real runs, was given the
product's own planner, and the life of every tile from a real forward run. Its machines replay the speeds of real ones, second by second.
Its costs were those that we expected of this release: the kernel at 0.75, ghosts at 0.4, saves at 0.2, and a helping thread worth 0.85.
A perfect balance would take 40 s on 16 even machines.

## Even machines: the search is near its limit
| placement | seconds |
|---|---|
| compact groups, with no search (on a modelled front) | 68.4 |
| the search, on rays with one speed along each axis | 52.9 |
| **the search, on rays through 256 samples of the tissue** | **51.5** |
| the search, on the true 16 phases, as for a later job | 51.2 |
| the same with 48 phases | 51.0 |
| ten times the tries, with annealing | 50.6 |
| 17 machines in place of 16 | 50.7 |

Telling the search that a helping thread is worth 0.6, 0.85 or 1 in place of a third changed nothing (51.2 to 51.7). Pricing links at 0.4 of
their figure gained 1% with the true phases, and lost 4% with guessed ones. So neither constant was changed.

Of the 11 s above the perfect balance, placement can't have more than one. Sending a block's rim first would gain 3 s, and free saves 2.5.
Threads that share a block perfectly would gain 1.3 s, and 2.6 if they also took one block at a time, so that its ghosts travel while the next computes.

## Uneven machines: speeds are what the first job lacked
Means of 16 seeds, with the best and the worst. A trial sees a second's true speed with 15% of noise.

| what the leader knows | seconds | this row alone |
|---|---|---|
| no speeds | 70.9 (56 to 117) | |
| one trial of each node | 63.2 (56 to 76) | 1.12 |
| six, 5 s apart | 61.1 (54 to 70) | 1.03 |
| **and the slowest of 17 is the spare** | 60.3 (55 to 66) | 1.01 |
| or all 17 get blocks | 58.8 (53 to 66) | 1.03, not built |

On 32 seeds, the samples of tissue then took 61.4 s to 59.4, where the true phases give 59.3. Only widening the guessed band gave 60.7.

We kept the spare. Without one, a fault's blocks crowd the survivors, and each node must keep memory free for them.

## How a node learns its speed
| option | verdict |
|---|---|
| once, at its start | no. Speeds last some minutes, and a starting machine is busy with other things |
| when a job is submitted | no. It costs nothing while idle, but gives one brief look, and delays the job |
| **20 ms of the real kernel on all threads, every 5 s while it has no blocks** | chosen. That is 0.4% of its cores. A whole cluster makes at most 40 trials a second, and one that has a single machine makes none |

A trial never makes a node count as lagging, since 20 ms is too short for that. It does end such a finding, which before could only run out.

**Not known:** a host may favour a guest that has just woken, so a trial may miss time that the host would take from a busy one. The job's own
rates then show it within seconds, and [it moves](planned-moves.md).

## Wrong guesses
- We expected most from a better search, or from pricing shared blocks anew. Both gave about 1%.
- The first idea for the rays was to give the built-in job its formula for the fibres. That would have helped no user's job. Samples, which
  the client already draws for its doubts, do as well as the formula did (59.4 against 59.2).
