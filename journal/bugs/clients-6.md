# clients-6, audit-3 and audit-4: an absent caller's fit was deleted or cancelled

- **Found by** a model, testing the clients (clients-6), and another checking a record of clients' requests against the promises.
- **How it showed.** A caller that came back removed its cancelled fit with the preview, and began again. A caller that waited all along counted as absent after an outage. A fit that Ctrl-C had asked to stop was cancelled if that took long.
- **Cause.** Python discarded the old job. The client tried silent nodes in turn, for up to 16 s each. A stop left the job attended.
- **Fix.** The old job stays, and is named, until the new result is delivered with at least as many iterations. The client [greets nodes side by side](network-10.md). `ask_to_stop` clears `attended`. A job ends only once, so a caller that really was away still computes the fit again, with the same bits; `continue_from` can take the preview instead.
- **Test.** `test_a_caller_that_was_away_keeps_its_fits_preview`, `Calls.AFitThatWasAskedToStopNeedsNobodyToWaitForIt`.
- **Cost.** The old preview takes disk space meanwhile. The status of a job with a preview now has its history.
