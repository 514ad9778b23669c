# A move is prepared while the job runs, and is still a new epoch

## The problem
On 16 real machines the host took 20 to 57% of one machine for over a minute, twice. It set the job's pace, the spare stood idle, and no
block moved. On 1,000 machines a move cost 4 to 9 s. We wanted a machine at half its speed to cost a job at most 15%.

## Why nothing moved
We have no logs of those runs, so this is from reading the code. The simulator showed the first two.

| cause | change |
|---|---|
| A node counted as slow below 45% of the median's rate, and the planner heeded it only below 40%. That machine had 43 to 80% | it lags below 70%, until it is above 80% |
| A keeper's rate was first divided by what etcd leaves it. So one of a single core at half its speed passed as 71% | that allowance now decides only whether `status` calls it slow |
| The plan to move to was a new deal by dense cost, which undoes a banded job's balance over time. Beside the searched placement it promised little | a spare takes a node's whole place. With none, a short search starts from the present placement |

The low threshold had been a guard against moving on noise. Two others replace it. The gain is capped by how much busier the slow node
is than the median one, so a node whose sparse blocks only look slow is left alone. And the evidence starts again when the node that it began
with recovers, so short spells of one node after another don't add up.

## What a new epoch costs
Four real nodes on one busy host, three with a block of 128 x 128 x 64, and one killed in reverse. Two runs, in seconds:

| finding it | loading | parameters | maps | adjoint and one tape | work since the save |
|---|---|---|---|---|---|
| 0.41, 0.42 | 0.13, 0.11 | 0.13, 0.16 | 0.13, 0.18 | 1.01, 1.15 | 1.21, 1.40 |

A planned move can avoid the first two and the last.

## Options
| option | verdict |
|---|---|
| heirs load and open their links once half of the evidence is in | chosen. It needs no answer from them, and a move that never comes costs only an idle node's time |
| blocks stop at the move's save | chosen. It gains no time by itself, since they would only have computed what is thrown away. It leaves the cores and links to the save, and to other jobs |
| **blocks that stay keep their state and tape** | **not built.** The heir must restore its blocks and record their tape anyway, and in lockstep all wait for it. The others do the same work in the same second. Its neighbours must even recompute that segment, to send it ghosts. So keeping would save processor time, and no waiting |
| single blocks move within an epoch | not built. In the model of [the first job](first-job.md), moves for passing dips gained nothing once the first placement knew the speeds: 60.3 s with and without, at 1.5 s a move |

Only an heir that catches up beside the running block could hide the tape's second. It would need every neighbour to send twice.

## What failed
- **Always waiting for the next save.** While the job crawls there it loses more than going back to a recent save costs. In the simulator,
  for a gradient of 61.4 s on eight machines and a spare, with the slowdown at three instants:

  | a node at | always at the next save | back to the last, if that is cheaper |
  |---|---|---|
  | a quarter of its speed | 68.3, 67.4, 67.8 | 66.1, 65.9, 66.0 |
  | half | 77.2, 68.3, 68.1 | 65.5, 65.4, 65.0 |

  The second column also has the keeper's change above, which is what mended the 77.2, and counts 2 s in place of 3.5 as lost before a
  rate shows it. So it overstates this choice alone. A drain always waits for the save.
- **The search for dense jobs.** It traded balance for fewer links, which the simulator does not charge for: 111.7 s against the plain
  deal's 93.9, where the calm job took 85.4. It is now only for jobs whose tiles sleep.

## What it gains
With pretended jobs (`tests/unit/node/moving_test.cpp`), whose moves take 2 s:

| case | result |
|---|---|
| 64 blocks on 16 machines and a spare, one at half its speed from four instants | 67.2 to 67.5 s against 61.9: 9% more |
| four machines and no spare, each in turn at a half for 20 s or a quarter for 5 s | no move, as before. A first measure gave 1.05 of the work of a job that stays, in two moves, but the finished code does not repeat it |

Two tests held that a node at 43 to 55% is left alone, at least until a fit's next evaluation. They now hold that it is relieved, and that one at 71 to 74%
is left alone. At 43%, the move takes a job of large blocks from 82.1 s to 51.2. `NothingMovesWithoutCause` was given milder swings too, but a model
that checked the change found that it passes with the old ones, so it has them again.
