# Sixteen real machines, against 0.3.0

## The question
On 16 machines of 4 cores, 0.3.0 took 103 to 129 s for `adhex bench larchmont --shape 512 512 256 --blocks 4 4 4`. The mean core spent
over half of that waiting. Since then ghosts and saves have shrunk, packing is cheaper, and threads share a block better.
Each was measured on one host, where the network is loopback and all cores are alike, so none of those runs shows what the waiting has become.

- Is a first job now 2.2 times as fast as 0.3.0's, and a later one twice? If not, where does the time go?
- What does it cost when a machine is killed deep in the reverse pass, falls to half its speed, or is paused for good?
- How long does a loaded machine stay slow? That decides whether single blocks should move within an epoch.

The targets are set for 16 machines and a spare, so 17 is the smallest cluster that answers this.
