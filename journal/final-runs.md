# The final runs of 0.4.0 on machines of 4 cores

## The questions
[The last runs](sixteen-and-128.md) left most targets for 16 machines unmeasured. One host can't answer them, since its network is loopback and its cores are alike.

1. On 16 machines and a spare, is a first job 2.2 times as fast as 0.3.0's, and a later one twice?
2. Do four users get three times the gradients an hour? Is a fit three times as fast, and are five gradients from Python twice as fast by the client's clock?
3. Is a job back within 4 s of a kill in reverse, and within 6 s of a pause for good? Does a machine at half speed cost at most 15%?
4. How does the same job's time fall from 8 machines to 64?

## The answers
[The manual](../docs/performance.md#more-machines-for-one-job) has the runs. The groups ran side by side, and each release had one digest in all its runs of the benchmark's gradient, with faults too.

1. A first job is 1.46 times as fast, and a later one 1.53.
2. Four users got a gradient every 86 s, which is no better than one at a time. 0.3.0's turn did not end in time. A fit is 1.5 times as fast.
   **Gradients from Python are slower:** 156 to 201 s each, against 120 to 138. On 0.3.0's own machines, one took 176 s. We have not looked for the cause; a dense rerun would explain it.
3. Jobs with a kill took 85 and 86 s, with a pause 89 and 88, and with a machine at half speed 101 and 84. Undisturbed they took 75 and 68. So half speed cost 34 and 24%. We did not read the times until a job was back.
4. It hardly falls beyond 16 machines, in either release.
