# orders-12: a `restore` that has saved nothing can stay apart

**Open.** Seed 1228 of the model's unnoted orders found it, the only one of 1,000. Nothing is lost, and the other side serves.

**Cause,** by reading that seed's log. An order lists every save that it knew of, and a write that is on its own disk alone looks like one. The keepers restart without that disk and save, so each side lists something that the other lacks.

**Fix.** None was tried. The roster would have to tell the saves that an order has dropped from those that it holds.

**Test.** `keepers/model_shows_a_false_fork`, which is expected to fail.
