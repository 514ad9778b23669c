# wagers-7: pixels of durations lose `held_out_0` (open)

**Found** by a model working as a tester.

**How it showed.** A fit to an image of durations alone, whose pixels are not the grid's cells, writes no `held_out_0`.

**Cause.** The fix of [desks-9](desks-9.md) makes such pixels electrodes. It stays, since it prevents wrong answers. No fix has been tried.

**Test.** `wagers/pixels_of_durations_lose_held_out`, which is expected to fail.
