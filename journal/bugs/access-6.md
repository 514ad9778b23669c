# access-6: `results` hid released jobs behind a stranger's job

- **Found by** a model, reviewing access.
- **How it showed.** While Ben's job ran in his own queue, Ana's list was empty. Python gave no note.
- **Cause.** The merged list ended at anybody's first unfinished job.
- **Fix.** It ends at the first among the queues that the caller may read. Python logs what is held back.
- **Test.** `Calls.AStrangersJobHoldsBackNoResults`, `test_results_says_what_it_holds_back`.
- **Cost.** None.
