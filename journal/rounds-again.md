# What sixteen machines still wait for

## The questions
A later job on [sixteen machines](sixteen-and-128.md) takes 63 s, of which 25 are polling and waiting. In 10 of those even the busiest node waits.
One host can't say why, since its network is loopback and no host takes its cores away. So these need the same job on 16 machines of 4 cores and a spare.

1. Which chain of tasks and messages sets the pace now, and how much of it is threads that have lost their cores in the middle of a block?
2. Do longer rounds, or more and smaller blocks, shorten it?
3. Which local changes that follow from the answers gain, each alone?

Only the first was answered. **No variant was timed, and no gain is claimed.**

## The runs
They were `bench larchmont --shape 512 512 256 --blocks 4 4 4` at e5ea326a, on shared virtual Zen 4 machines. The build noted [its tasks and packets](rounds.md), and the wall and processor time of each stage of a pipeline.
We had expected about 70 s, and so cut the clients off too soon. A first job was 78% done after 118 s, and a later one 82% after 104 s. Neither left a result or a timeline, and we did not run 0.3.0 there.

An earlier start was lost by our own mistake. The cluster's file listed each host with its port, which then becomes part of the node's name, and we gave `--name` the bare host. Such nodes log each other's names, and never find a leader.

## The chain that sets the pace
The first job moved once, after 17 s, from a machine at 39% of its speed to the spare. These are the 103 s from there on.

| on the chain | seconds |
|---|---|
| the kernel and saving | 79.9 |
| unpacking; packing | 10.0; 5.4 |
| packets on their way | 4.4 |
| between two tasks of one block | 1.9 |
| from a task's end until its packet is sent | 0.6 |
| a ready task waits for a thread | 0.5 |

- **The former spare had 71 s of the chain, and no second move was planned.** Its threads were off their cores for 43% of their time in stages, and 48 of those 116 thread-seconds were in stages that lost over 10 ms. The calmest machines lost 12 or 13%, mostly in bits of under 3 ms.
- **The chain's block had 1.2 to 2.1 threads.** In reverse the busiest machine had about 3 of its 4 threads in tasks, and the mean one about 2.
- Sending and waking are 1% of the chain, so a quicker event thread has little to give on such a day. The median packet took 2.3 to 4.1 ms, by its size, and one in a hundred took over 17 ms.

So this day's loss was a machine that its host starved. It says little about the 10 s in which all wait on a calm day.

## What is still to try
- Take blocks from a starved machine, also after a first move and with no sound spare.
- Cut a heavy block for twice its share, and let threads help it before they begin a light one.
- Touch memory before a first job, and take rounds of 8 steps in the forward pass.
