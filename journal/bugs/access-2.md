# access-2: a caller took another job for its own

- **Found by** a model, reviewing access.
- **How it showed.** After the nodes had started on empty folders, a suspended `run` returned the new job 1's result, and removed it.
- **Cause.** Calls named a job by its id alone, and ids begin at 1 again.
- **Fix.** The leader gives each job a seal: a hash of the cluster's life, the user and the token. Calls, futures and pickles carry it, and another job's is refused. A typed id has none, and takes it from its first answer. `results --follow` carries the life. A node's memory of who may read a job is left as it was, since a fresh start empties it.
- **Test.** `test_a_future_takes_no_other_job_for_its_own`.
- **Cost.** Fields in the job calls. A future's pickle from 0.2.0 opens, and counts as a typed id.
