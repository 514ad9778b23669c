# Causes of the open bugs that were found after 0.2.0's review

Models found and traced them, working as testers. Each entry moves to `bug-ID.md` with its fix. values-11 has its own file.

## headings-2: Side text outvotes a recording's own ids, and shuffles sound traces

The channels 1 to 4 match the receivers' column `channel`, in order. `reference(channel)` has the label of the next pole on a ring. Each trace goes to its reference: a loss of 0.056 for 0. 0.2.0 is right.

- **Promise:** D17; whole numbers along `channel` count as headings.
- **Cause:** `places_by_labels` skips headings that are numbers, takes any other list that matches any column, and never compares the two orders.
- **Recent fix:** yes, fbc751d.
- **Fix:** put the headings' order into `found` too, and refuse two orders.
- **Case:** `side_text_outvotes_the_ids.py`.

## headings-3: Further coordinates still mirror a map that `y(row)` places

The loss is 4.57 for 0 beside `wall(row)` with "ANT" and "LAT", with rows that are called A to P, and beside a varying `z(row)`. "INF" in place of "LAT" is right. 0.2.0 refuses this map for its shape.

- **Promise:** D17; `y(row)` stands for an axis with no meaning, and other text counts only where it names receivers, components or columns.
- **Cause:** three ways past the place in `telling_axis`. `heads_values` counts any three labels with a role, also three times "LAT", or T, W and X among letters. `if (!own.labels.empty()) return own` drops the place. `one_place` gives null for two places. The axis then takes the free slot in stored order.
- **Recent fix:** fbc751d wrote the first two, and leaves usage-2 open for these inputs.
- **Fix:** ask `heads_values` for x and y as different roles, and let a lone place win over labels. Refuse a field whose axis has places that are not used.
- **Case:** `side_text_still_mirrors_a_map.py`.

## headings-4: `valid(n)` and `weight(n)` are dropped if a side coordinate heads the columns

An xarray of electrodes with `name(column)` or `quantity(column)` is read as points, but its invalid electrode counts: 0.625 for 0.

- **Promise:** D17; "Along a list of points whose columns are labelled, further coordinates are further columns."
- **Cause:** `lists_points` looks at the other axis's own labels, and `points_in_rows` at those from `telling_axis`. So `beside` stays empty.
- **Recent fix:** no, 0.2.0 has the same loss. 0df235d (labels-2) misses it.
- **Fix:** use `telling_axis` in `lists_points`.
- **Case:** `flags_are_dropped_beside_side_headings.py`.

## headings-5: A catheter and a pole for each trace leave the traces shuffled

The loss is 0.08 for 0 with the levels (catheter, pole) beside the names `RV1` or `RV-1`, with the same MultiIndex on both frames, and with `catheter(channel)` and `pole(channel)` beside the names `RV 1`. `pivot` sorts such columns.

- **Promise:** D17, B10. `lists_of_names` means to join exactly these.
- **Cause:** `names_along` drops whole numbers unless their name is one of five, so `pole` is never joined. `other_names` of a table never joins two columns.
- **Recent fix:** no, 0.2.0 has the same. Both commits miss it.
- **Fix:** join whole-number lists of any name, on both sides, and compare without spaces, `-` and `_`. That also covers "CS 1-2" beside "CS1-2", which is shuffled too.
- **Case:** `catheter_and_pole_shuffle_the_traces.py`.

## headings-6: A table's channel numbers are ignored in three plain forms

The receivers have the channels 2, 0, 3, 1, and the recording is in channel order: 0.076 for 0. It happens with `name` and `channel` from 0, with `channel` from 1 and the headings `ch1`, `ch2`, and with `No` beside `pin`. `name` and `channel` from 1 is refused, as it should be.

- **Promise:** D17; labels-1 says that numbers which match in another order are refused. The manual's "Names that are numbers need the column `name` or a lone `id`" excuses not using them, but nothing is refused.
- **Cause:** `refuse_default_numbers` sees only `names.own`. `places_of_names` gives up on a number after a shared part, and nothing refuses then. `places_of_other_names` returns at the first sorted match, though another column disagrees.
- **Recent fix:** no, 0.2.0 has the same. 0df235d misses it.
- **Fix:** refuse whenever the headings' numbers match any whole-number column in another order.
- **Case:** `channel_map_is_ignored.py`.

## headings-7: An xarray's ids are not compared with the table's other columns

Both have `sensor` with the ids 11 to 14, in different orders: 0.076 for 0. So it is with ids along `channel` beside `name(channel)`, and a column `pin`. The same as a DataFrame is refused.

- **Promise:** as in headings-6.
- **Cause:** `rows_by_name` compares an axis's coordinates, and its lists of numbers, only with `names.own`.
- **Recent fix:** no, 0.2.0 has the same. 0df235d mended only headings.
- **Fix:** pass those numbers through `places_of_other_names` too.
- **Case:** `ids_in_another_column_are_dropped.py`.

## headings-8: A unit before a remark is still dropped

`x [cm] (L-R)`, `x_cm (L-R)`, `x (cm) lab`, `x_cm_lab`, `x (cm.)`, `x (unit=cm)` and `x_CM` make cells of 0.25 mm for 2.5. 0.2.0 asks for `grid.spacing`.

- **Promise:** D17; a unit is converted or refused.
- **Cause:** `unit_of` reads only brackets at the end, or else the last word. `words_of` does not split at `.` or `=`.
- **Recent fix:** it came after 0.2.0, and fbc751d (usage-4) misses it.
- **Fix:** apply `may_be_unit` to every word of the whole name, split at anything but letters.
- **Case:** `unit_before_a_remark_is_dropped.py`.

## headings-9: A meshgrid with rounding error is dropped, and a square map is transposed

x(row, col) and y(row, col) from a rotation by 90 degrees differ from a meshgrid by under 1e-15 mm. The loss is 3.54 for 0.

- **Promise:** D17; a coordinate from `meshgrid` stands for its axis. labels-6 leaves out only coordinates that change along several axes.
- **Cause:** `_edge_of` tests `ptp != 0`. `meshed_axis` compares exactly too.
- **Recent fix:** no, 0.2.0 has the same. 0df235d misses it.
- **Fix:** allow 1% of a step, as `ticks_of` does. Doubt a field whose x and y are dropped.
- **Case:** `rounded_meshgrid_turns_a_map.py`.

## headings-10: Remarks and labels refuse sound arrays that 0.2.0 read rightly

`x (mm from apex)`, `x (mm, m-l)`, `x (s-i)` and `x (mm, 0 deg)` are refused for their unit. Traces in the receivers' order with `label(channel)` "CS 3" are refused beside the ids 1 to 4, since that "is receiver 3".

- **Promise:** D17; `x (cm, L-R)` is read, and other text counts only where it names the receivers.
- **Cause:** `unit_among_remarks` takes the "m" and "s" of directions for units, and refuses a unit with further words. `refuse_misplaced_names` searches side text for bare numbers.
- **Recent fix:** the units, yes: fbc751d, partly on purpose. The label's refusal came after 0.2.0, and fbc751d keeps it.
- **Fix:** take a leading unit. Don't split `m-l` or `s-i`. Don't match bare numbers within side text.
- **Case:** `remarks_refuse_sound_arrays.py`.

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
