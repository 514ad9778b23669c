# suspects-7: a node that could not start its threads hung in silence, or aborted

**Found** by a model that tested a review's suspicions.

**How it showed.** Under a `ulimit -u` of 3 to 10 the node logged nothing and never answered. At 14 it aborted.

**Cause.** If a thread can't be started, asio's pool waits for those that it has, which never end. The compute pool destroyed running threads instead.

**Fix.** `os::ThreadPool` owns its threads, and the compute pool stops its own. The node exits with 1, and names the limits. A node that can't start the thread that bounds its exit uses an alarm.

**Tests.** `test_a_node_that_cannot_start_its_threads_says_so`, which fails each of the first 18 threads in turn, and `nodes/node_hangs_without_threads`.

**Cost.** None.
