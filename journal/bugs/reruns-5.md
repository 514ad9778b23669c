# reruns-5: the simulator took a save of a fit's second search for a step back

**Found** by new seeds. Ten of about 3,000 from 8000000 on failed with "one fault sent a job back behind its last saved step". In the one that was traced, 8004472, the job never left its first epoch.

**Cause.** The audit was wrong. At one position it compares saves by their coarse evaluations, and then by their number of items. It stopped counting evaluations at the end of the first search, so a later save of the second with fewer items looked older.

**Fix.** It counts those of all searches here too, as [reruns-3](reruns-3.md) did for advances. So it now also notices a real step back within a second search.

**Test.** Those ten seeds pass.

**Left.** Seed 8002232 fails as stuck. A small fit stays on a node whose cores are some 40 times slower, beside five idle ones, and after two hours it saves nothing for ten minutes. That was not traced; it may be [reruns-1](reruns-1.md) and remnants-10 together.
