# keepers-11: the last save before a power cut can be taken for an unconfirmed write

**Open.** `swap_faults_test.cpp` gave up a save in 11 of 1,000 seeds. Seven were read, and all had this cause. That model swaps any number of disks, and reads only the writes on them.

**Cause.** A keeper notes a save in `known` up to a second after it. What a copy has beyond `known` is taken to be unconfirmed, if the records have restarted from the same voters (`is_ahead`). That is true while they bear their bad disks, and false if all disks with the save were away.

**Fix.** None was built. One disk can't tell whether its last write was confirmed. To count every such write as saved would let a single disk that comes and goes fork or stop the records, which the keepers must bear.

**Test.** `keepers/model_gives_up_a_last_save`, which is expected to fail.

**A wrong check.** That model first forbade a node to drop any saved write. Ten more seeds failed, in each of which the records that the node had joined held that write.
