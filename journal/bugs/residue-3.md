# residue-3: a dense rerun of tissue with a speck was saved once or never

**Found** by a model working as a tester, from a known suspicion.

**How it showed.** A sleeping pass saved four times in 1.5 s, and its dense rerun not once in 23 s. A crash deep in reverse redid 19,418 steps, against 1,264 without the speck.

**Cause.** Unconnected tissue runs ahead, so its saves are fixed before the beat, by the pace of the last one. The sleeping pass's pace made the dense one look too short for any.

**Fix.** `FixedSaves` keeps one pace for dense beats and one for sleeping ones. The first of each kind is planned by the cost model, with at least four saves in a long pass.

**Test.** `UnsavedStretches.AnIslandStopsNoSaveOfADenseRerunThatIsFarSlower`, and `saves/dense_rerun_is_hardly_saved`.

**Cost.** The saves that were missing.

**Left.** The ticks still rest on a guess. A sleeping beat that is far slower than the one before it is saved too seldom. See [bindings-10](bindings-10.md) for the design that would need no guess.
