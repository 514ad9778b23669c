# stitches-5: a job stays refused after its input returns

**Found** by a model working as a tester.

**How it showed.** It had lost its saved step too, and other jobs kept waiting. It is open, and no fix has been tried.

**Cause.** Since [receipts-3](receipts-3.md), such a job gives way until all of its pieces are found. That fix stays, since the old bug held up all other users.

**Test.** `stitches/job_stays_refused_after_its_input_returns`, which is expected to fail.
