# callers-7: `continue_from` a `Result` lost a site that had moved far

**Found by** a model that tested the clients and connectors.

**How it showed.** A fit ended at a misfit of 0.059. Continued from its `Result` it began at 27, at the given site. From its folder it began where it had ended.

**Cause.** Python kept four entries of `result.json`, without `keys`. Only those tell a site that the fit moved far from one that the user has since moved.
The engine also looked for the given site only in lists, so a job whose `beat` or `stimulus` is one table lost it from a folder too.

**Fix.** Python hands over all of `result.json`, and the engine reads both forms.

**Left.** A job whose keys take over 256 KiB records none, so such a site is still lost there. That is by reading. The cure is to record the given centre with each source.

**Test.** `test_a_site_that_moved_far_is_taken_up_from_a_result`; the case `continued_jobs/continued_result_loses_its_site`.
