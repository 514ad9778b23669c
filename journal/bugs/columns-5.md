# columns-5: a fit of a premature beat was not repeated

See [columns-4](columns-4.md), which has the same cause, fix and test.
