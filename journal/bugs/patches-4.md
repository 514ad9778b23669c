# patches-4: blanked front still lends trust

**Found** by a model working as a tester.

**How it showed.** Electrograms that are blanked while the front passes lend a wrong scar their trust. A fix has cured mostly blank ones.

**Cause.** An electrode counted by how many samples it had, whenever they were taken. A trace counted in full.

**Fix.** An electrode or a receiver lends trust to a cell only if it was recording when the fitted front passed that cell. The scar's trust fell from 0.95 to 0.53.

**Test.** `test_a_waveform_lends_trust_only_if_it_was_recorded_as_the_front_passed`, and `signals/blanked_front_still_lends_trust`.

**Cost.** One operation is replaced by two. A waveform that is blanked for the first front lends no nearness, even if it shows the recovery or a later front.

**Left,** by reading: one that shows the front and ends before the recovery still counts as near for fields such as `tau_close`.
