# bits-2: a flipped bit in the driver changed a loss or a fit

**Found** by a model working as a tester, with bits-3, which has the same cause.

**How it showed.** A bit flipped in a finished beat's misfit, and the loss was 64.73562 for 64.73367. One in a fitted site left `sigma_l` 2.1% off.

**Cause.** Nothing checked the driver's state or its optimiser's.

**Fix.** `SealedPort` takes their fingerprint whenever the program waits, and compares before it goes on.

**Test.** `Parities.FindAFlipInTheDriversState`, `flipped_bits/flipped_loss_of_a_finished_beat` and `flipped_bits/flipped_site_in_a_fits_history`.

**Cost.** The optimiser's state is encoded twice for each stage. That was not timed.

**Left.** By reading, the routines' own variables are not covered, such as a beat's sums during its reverse pass. Nor is the copy of the state that waits in `SaveTracker` for the beat's records.
