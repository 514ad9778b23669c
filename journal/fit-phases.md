# A fit is a list of saved phases

**Problem.** One class, `driver::Program`, ran every job. It had grown to some 160 functions in 19 files. A fit's phase was never stored: six places inferred it from flags and empty fields, a dozen functions took a `bool restored`,
and three tested how the stored verdict's English began. Each new stage needed another flag, and [reruns-1](bugs/reruns-1.md) waited for one more. A model's review of 0.5.0 found this by reading.

## The design

The phase is a stored variant, each phase is a class, and one loop runs them. [The architecture](../docs/architecture.md#a-fits-phases) lists them.

| question | options | choice |
|---|---|---|
| How does a step know that it was resumed? | A flag in the loop alone; or not at all | Not at all. The old code saved at the start of a stretch, unless it had just been restored. The loop saves *after* each step. So a step always begins from a saved state, and no flag is left |
| What is a step of a search? | From save to save; or one request of the optimiser | One request. The phase says whether the next is saved: never, always, or if no save is under way |
| Who sets the blocks' recordings and amplitudes? | Each stage, as before, in 15 places; or the loop | The loop, from what the phase declares, on entry and on recovery alike |
| How is the trust saved while checks lower it? | Let a kept register change; or copy it | Copy it, under a name for each step. That kept registers never change is what lets saves share their pieces |
| How do old saves open? | Keep dead fields in the live struct; or migrate | One migration, in `saves/stored_state.cpp`. Today's state is a list of two, and the old ones were longer |
| What does a verdict store? | Each check's numbers; or its sentences | Its concern, whether it failed, and its sentences. Numbers would have needed a struct for each of 20 checks, and no code reads them |

The optimisers stored their reason as a sentence too. It is now an enum, which the decoder makes from an old sentence.

## Evidence

- **The same bits.** A wrapper ran each fit of the tests of fits, trust, sites, starts, rivals, walls and durations with the program before and after, and 10 fits to signals were added. All 244 had the same digest, verdict and receipt.
- **Half-done fits of 0.5.0.** Three fits were ended by SIGTERM at 12 moments each, and taken from their archive by the new program. They had two starts, a trial of the stimuli, error bars and frames among them. Of the 34 that had archived something and not finished,
  all ended with the undisturbed verdict. The fields of two fits were those of an undisturbed run. The third's differed by 0.5% from a run that is new throughout; the one of these that was compared with 0.5.0's own result was equal to it.
- **Every save.** `tests/promises/phases_test.cpp` empties both nodes after every save of a fit that passes through all phases, and demands the same digest, verdict, receipt and history.

## What it found

- **A wrong answer, in no release.** A fit with two starts and then a trial of the signals put the *last* start's fields by as the best's. If the first start had won and the trial changed nothing, the result had the loser's fields with the winner's loss.
  The two contests now share one class, which copies the Ending's registers.
- A new search inherited the last one's gaps of offsets. No harm was shown. They are now one struct with the points set aside, which the loop clears.
- An upgrade took a fit back before its trust, but kept the sentences that the trust had added, and so would have said them twice.
- The rating ran with the last probe's made-up recordings still in force, and three checks each put the true ones back. No digest changed when the loop did so for all.

## Wrong guesses

- **That it would be shorter.** It is not. A class, a header and a maker for each phase cost about 800 lines more than the flags did. About 900 lines of statistics that need no blocks then moved to `fit`.
- **That one more save would cure reruns-1.** See [its page](bugs/reruns-1.md).
- **That the rating on the coarse grid was worth a save.** It was built, with the last probe's times kept. It takes 0.04 s beside a probe's 0.5, and its save in flight made the loop skip the one before the checks.
- **That a save needs no position of its own.** During the rating and the checks a fit showed the end of its last evaluation, which lies before the save. A model's check of the promises under faults found that. The loop now moves the position as it saves.
- Two tests held by accident. One chose a register's kind by `seed % kinds` and its fault by `seed % 2`, so an even number of kinds gave each kind only one fault. The simulator's audit took any save with the same position and fewer items for a step back.
