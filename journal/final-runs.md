# The final runs of 0.4.0 on machines of 4 cores

## The questions
[The last runs](sixteen-and-128.md) left most targets for 16 machines unmeasured. One host can't answer them, since its network is loopback and its cores are alike.

1. On 16 machines and a spare, is a first job 2.2 times as fast as 0.3.0's, and a later one twice?
2. Do four users get three times the gradients an hour? Is a fit three times as fast, and are five gradients from Python twice as fast by the client's clock?
3. Is a job back within 4 s of a kill in reverse, and within 6 s of a pause for good? Does a machine at half speed cost at most 15%?
4. How does the same job's time fall from 8 machines to 64?
