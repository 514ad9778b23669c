# Causes of the open bugs that were found after 0.2.0's review

Models found and traced them, working as testers. Each entry moves to `bug-ID.md` with its fix. values-11 has its own file.

## headings-10: A label with a number refuses sound traces
`remarks_refuse_sound_arrays`. Traces in the receivers' order with `label(channel)` "CS 3" are refused beside the ids 1 to 4, since that "is receiver 3". Dropping the label cures it.

**Cause.** `refuse_misplaced_names` searches side text for bare numbers. Without that, labels such as `ch 3` in another order would be ignored, so it was left.
