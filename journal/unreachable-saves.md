# A job waits for a saved step's holders before it falls back

## The problem
On eight real machines, a 12 s cut in the network sent a job from its saved step 2,376 back to step 0, 5 s before the cut healed.
The driver treated "no holder answers" like "no copy is left", and gave up on both after the silence limit. The simulator had missed
it, because its audit forbade a fall-back only in runs with a single fault. A directed test, with each pair of five machines away for
20 s, then failed at once.

## Options
Only the last was built.

| option | why not, or why |
|---|---|
| Wait until a holder returns or is forgotten. | Two dead machines would stop a job that could simply compute again, until an operator acts. |
| Wait for a fixed time. | No one time suits both a job of seconds and one of hours. |
| Wait as long as the evaluation has computed, and at least 30 s. | If the holders never return, a long job pays at most twice. The floor costs a short job up to 30 s, and keeps its saved step through a restart. |
