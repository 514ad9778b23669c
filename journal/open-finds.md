# Causes of the open bugs that were found after 0.2.0's review

Models found and traced them, working as testers. Each entry moves to `bug-ID.md` with its fix. values-11 has its own file.

## headings-10: A label with a number refuses sound traces
`remarks_refuse_sound_arrays`. Traces in the receivers' order with `label(channel)` "CS 3" are refused beside the ids 1 to 4, since that "is receiver 3". Dropping the label cures it.

**Cause.** `refuse_misplaced_names` searches side text for bare numbers. Without that, labels such as `ch 3` in another order would be ignored, so it was left.

## parts-1: A keeper that dies as five keepers restart stops the cluster

**What happens.** Sixteen machines lose power. One of the five keepers boots, and dies for good under 3 s before the last one boots. The other four have sound disks, but nothing is served.
`status` says only "no keeper is known to serve the records", and names neither the missing keeper nor a cure. No data was seen to be lost.

**Promise.** `docs/operating.md`: "Four of five go on after a minute, unless the fifth had begun a `restore`", and the keepers' table ("one keeper that stays away"). Also D47 and B12.

**Cause.** A report stays fresh for 3 s (`survey.cpp`), so the founder counts the dead keeper as idle. The other four log "founding generation 2 with h0, h1, h2, h3, h4", and then nothing more.
`Guard::seed_if_all_entered` waits for every seat. `Guard::reason_to_end` never gives that founding up: a silent seat has not "ended", and `Guard::watch` resets `stalled` while any seat is silent.
So the four never become idle again, and the rule for four of five in `judge_restart` is not reached. By reading, the wait has no end while that keeper stays away.

A second trigger also hung: the fifth keeper is late, one of the other four dies as they begin to go on without it, and the fifth then boots. It has no case.

**Caused by a recent fix?** No, by reading: the fixes under test don't touch these lines.

**Suggested fix.** End a founding that is not seeded once one of its seats has been silent for `stall_limit`, and name that seat in the warning.
For the second trigger, cb9f3eb's `was_about_to_found` would then still block, by reading: a restart of four of five adds a mark too, so its `entered` looks like an order's. Let it count only a roster that an order made.
