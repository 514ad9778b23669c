# tracks-2: a job on one node never left it, however slow other processes made it

**Found** by a model that tested wide jobs.

**How it showed.** Twelve busy processes took its core. The job kept 6 to 10% of its pace beside three idle machines.

**Cause.** A busy node was compared only with its job's other nodes. And a move was thought to win only the time for which those others waited.

**Fix.** A busy node whose threads mostly wait for a core makes speed trials, as idle nodes do. If three in a row have under a third of the other nodes' speed, it is slow. A job most of whose nodes starve so may move for it. Where all nodes share busy cores, all trials are slow, and none is blamed.

**Tests.** `Starvation.*`, and `network/starved_node_keeps_its_job`.

**Cost.** A starved node computes for 20 ms more every 4 s. One more field in its report.

**Failed attempt.** The finding first scaled the job's own rates. But a job whose tiles mostly sleep measures none.

**Left.** A job's only node that keeps over a third of its speed is not found, though one of several is below 70%. Trials on busy cores scatter too widely for that.
