# clinic-6: error bars gave durations the noise of the activation times

**Found** by a model working as a tester.

**How it showed.** An interval of `tau_close` was 0.75 of what least squares give, and grew with the times' noise.

**Cause.** A made-up recording had one noise for both kinds.

**Fix.** Each entry in [one list of recordings](../earned-trust.md) has its own. The interval is now 1.08 of the true one.

**Test.** `test_error_bars_give_durations_their_own_noise`, and `durations/duration_bars_take_the_times_noise`.

**Cost.** One command has a number for each kind.
