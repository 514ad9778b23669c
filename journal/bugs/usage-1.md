# usage-1, -2 and -9: further text along an axis shuffled, mirrored or refused an array

**Found** by a model that tested plain use. The fix of axes-1 caused most of it.

**How it showed.** Traces named `CS 1-2` kept their file's order beside `chamber(lead)`: 0.07 for 0 (usage-1). A letter for each row mirrored a map, and `towards(part)` exchanged the fibres' components (usage-2). Sound arrays were refused for `kind(column)`, `ring(n)` or `ecg(k)` (usage-9).

**Cause.** All text along an axis was joined into one label, which displaced the axis's own labels, places and times. The search for misplaced names then split it at spaces.

**Fix.** Nothing is joined to an axis's own labels. Each list that tells the indices apart is kept by itself, also in a saved job, and counts only where it names the receivers. Text of an unknown name stands for an axis only if it names components or columns, or has units. Names of several words are searched for whole. Only a coordinate that rises may be a clock.

**Test.** The quick cases `side_text_shuffles_the_traces`, `side_text_turns_maps_and_fibres` and `side_coordinates_refuse_sound_arrays`; `test_any_list_along_a_recording_may_name_its_receivers` in `tests/python/test_side_columns.py`.

**Cost and what is left.** If the receivers have no names, a list of an unknown name is not checked for shuffled numbers.
