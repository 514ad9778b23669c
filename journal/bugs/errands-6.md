# errands-6: job waits for an archived input

**Found** by a model working as a tester. It is open.

**How it showed.** On a lasting cluster, a job waits for a lost input that its own archive has.

**Test.** `errands/job_waits_for_an_archived_input`, which is expected to fail.
