# Causes of the open bugs that were found after 0.2.0's review

Models found and traced them, working as testers. Each entry moves to `bug-ID.md` with its fix.

## engine-1: A job never leaves a slow machine while a beat is run again densely
Case: `engine/slow_machine_is_kept_through_a_dense_rerun` (95 s). It always fails (2 of 2), and is no race. The control holds (2 of 2).

- **Seen.** A gradient with default settings runs on three of four nodes. It is near a fit, so its beat is run again densely. One node then runs for only 4% of the time.
  `status` calls that node `slow`, and a fourth node is idle. Yet the job stayed in epoch 1 for the 60 and 70 s that were watched, at 2,300 to 2,700 steps in that time.
  The control is the same job with `dense = true`, and the same stall at the same step. It moved after 4 and 8 s.
- **Cause.** A rerun adds a forward pass to `planned_` (`src/driver/program_beats.cpp:59`), so `fraction_done` falls back to where the beat began. `MovePolicy::advance` counts only what passes
  the high-water mark `furthest_` (`src/placement/move_policy.cpp:39`), and `advises` refuses every move while it sees no progress (`:87`). That lasts for the whole dense forward pass.
- **Not core-2 or core-3.** The node is found to be slow, and `fraction_done` is under 1. Counting the trust's probes, which is core-3's fix, leaves this as it is.
- **Fix.** Measure progress by the cell-steps that were done, or lower `furthest_` whenever the fraction falls.
- **Kin (read, not run).** The same mark holds a job after a `fallback`, after `Outgrown`, after a crash that goes far back, and in a `verify` that began again. It also holds back the moves to free nodes
  and to more memory, which a dense rerun needs most, since the job was placed for sleeping tiles.
