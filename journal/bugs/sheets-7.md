# sheets-7: names in another spelling shuffled the traces

**Found** by a model, working as a tester.

**How it showed.** `CS.1.2` or `V_CS_1_2` for `CS 1-2`, `ch103` for 103, and 3 for `03` or `3.0` matched nothing, so the traces were taken by position.

**Cause.** Each rule undid one change of spelling, and they did not combine.

**Fix.** Names are also compared by their runs of letters and digits (`inputs/spellings`). Labels that still match nothing are refused if, without up to two runs at either end, they are the receivers' in another order.

**Test.** The quick case `respelled_names_shuffle_the_traces`.

**Cost.** A few more ambiguous labels are refused.

**Left.** Labels that share no spelling with the names still go by position, as the manual says. A doubt for all such was not taken: it would stop every recording that is headed `ch1`, `ch2`, ...
