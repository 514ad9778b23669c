# Labels, coordinates and flags are used or refused

## The problem

0.3.0 gave wrong results with exit code 0 wherever it met a label that it could not use. A model, working as a tester, showed these:

| input | 0.3.0 | now |
|---|---|---|
| traces `LVB, RVA, His` for the receivers `RV apex, LV base, His` | a loss of 0.053 for 0 | refused, with both lists |
| a map with `x(row, col)`, turned by 15 degrees | a residual of 1.24 ms | 1e-15 ms, as points |
| a meshgrid under netCDF's default fill | transposed: a loss of 3.3 for 0 | 0 |
| a column `LAT valid` | a loss of 20.2 for 0.716 | 0.716 |

They had one cause. The readers' default was to pass over what they did not understand, and three batches of patches had each added refusals for the
inputs that had been seen. Every further column found a way round those.

## The options

**More patches** were not tried again.

**The plain rule, taken literally:** any text on both sides must match. That refuses sound tables, which the earlier cases hold on to: a column `type` that says
`uni` or `bi`, pandas' row numbers after a filter, headings `ch1, ch2`. So the rule has to say what a name is, and most of the work went there.

**What was built** turns the default round, and keeps all lists instead of choosing one while reading.

- Reading only collects: each column, header row, index level and coordinate. Python hands over meshes whole, so its copy of the meshgrid logic is gone.
  A saved job holds the coordinates as they were given, so it is read by the same steps.
- `name_matches` compares every list, and every two or three together, with every one of the other side. A match is sure, likely or weak, and a weak one moves no trace.
- `receiver_order` takes the best match, and refuses if another as good disagrees, or if both sides are left with names.
- `flags` is one vocabulary for tables, coordinates and receivers. `side_values` applies it, and turns a map whose places are no grid's into electrodes.
- Other fields on such places are refused. Resampling a turned mesh as an image would serve only the affine ones, and NIfTI already does that.

## What went, and what could not

The sums by which `point_rows.cpp` told totals from points are gone: only final rows are summaries. That refuses subtotals, and a point called `LV max`, which 0.3.0 read.

The plan was to end with 450 fewer lines for receivers. There are more. The guesses went, but the rule reaches inputs that were not read at all: places and flags beside traces,
names in three columns, headers with an empty or a repeated cell, netCDF's matrices of letters, and further dimension scales.

The search for units among an axis's remarks stays. Refusing `x (L-R)` and `x (mm from apex)` would undo two fixed bugs, whose cases demand that these be read.

## Wrong guesses

- Dropping the letters that all names share, so that `Vapex` matches `apex`, also matches `channel2` with `A2`, since an `a` is shared. Only whole words are dropped.
- Joining any lists on both sides lets a constant or a running number pass for a name: `uni` + `pole` equals `uni` + `channel`. Such joins need the same headings.
- Text that repeats was first taken for a kind, and never for names. `tests/python/test_labels.py` draws shuffled, respelled and decorated inputs; 2 of 26 further seeds drew
  abbreviations that collide, and those went by position. Repeating text with figures, or with few repeats, now counts as names.
- A column `chamber` was refused as soon as one label lacked its chamber. It now objects only to a label that names another.
- `selected` was first a flag that keeps points. In a viewer's export it would drop nearly all in silence, so it is refused.

## What a second tester broke

A model that wrote none of it gave about 170 small inputs to 0.3.0 and to the rule. These came out wrong with exit code 0:

| input | 0.3.0 | the rule at first | now |
|---|---|---|---|
| `RV+`, `RV-` as `V_RV-`, `V_RV+`; likewise `A1*`, `d1.05` and `LV-RV` | matched | swapped | matched |
| `base_2, apex_1` or `ch2 base, ch1 apex` beside the ids 1, 2 | refused | swapped | refused |
| two beats stacked into one list of points | refused | taken as one | refused |
| `ch1, ch10, ch2` with a channel missing; `ch1, ch2` beside `E1, E0` | swapped | swapped | refused |
| names in an attribute, such as `channel_names` | swapped | swapped | matched |
| axes `ny, nx` on a square sheet; turned meshes beside axes x and y | transposed or straight | the same | refused |
| coordinates in a group above the map's | straight | straight | read |
| 27 spellings of a flag, such as `LATValid`, `outliers` or `pass` and `fail` | fitted | fitted | refused |

The first came from the loose spellings: both names became `rv`, and names that repeat were said to agree with any order. A spelling may now never merge two names.

Attributes were first trusted everywhere. xarray keeps them through `isel`, so a recording that its user had sorted would have been shuffled again. There they now only agree or refuse.

Refusing every column of 0 and 1 under an unknown word would close the last row for good, but also refuse `scar` or `ablated`, so it was not done.
Parts of words only ever lead to a refusal, so a false hint can't drop a point.

## What that tester left

| input | the rule that closed it |
|---|---|
| `Point (valid)` | Brackets count where they alone speak of flags. A legend there gives the sense, or refuses a heading that it contradicts |
| `contact ok` with 1 and -1 | Under a hint, 0 or 1 with one other number may be a flag |
| the remark `bad contact` | A cell with a word that drops, and no negation, is refused, however many remarks come before it |
| `ancillary_variables` | Their flags are coordinates, and `flag_meanings` is a legend. An xarray that left its flag behind is refused |
| `axis`, `axes` | They name axes. `axes` can go stale, so it names only axes that have no names |
| `yy, xx`; headings `x0, ...` | What tells two names apart must not start or end with falling letters. Labels of another axis are refused only where the transpose fits too |
| a stale `columns` | It moves no column. In memory it had raised a `KeyError` |
| places against names; places as headings | A trace at another receiver's place is refused. Headings move none, since `(y, x)` on a square array would match as well |
| `pin` from 0; `CS 3, CS 4, His 1, RV 2` as headings | A shuffled count beside numbered headings is refused, and so are headings that reorder a column's numbers |
| a lone trace | Its name must be within its receiver's, or the other way round. A short list of quantities is excused, so a gap in that list costs a refusal and no answer |
| timestamps and `impedance`, falsely refused | Numbers that start at neither 0 nor 1, and that the other side does not mention, are measurements |

The tester's probe had counted `valid (0 = yes)` as refused. It was read backwards, and the job then failed a check of its clock.
The first saved jobs lost `axes` and `flag_meanings`, and ran again transposed; rerunning each test's saved job showed that.

R heads every matrix `X1, X2, ...`, so its square maps are now refused until the header goes. Nothing tells them from transposed ones.

## What no rule can see

Traces headed `ch1, ch2, ...`, or named only on one side, are taken in the receivers' order.

A further coordinate `CS 3, CS 4, His 1, RV 2` beside the ids 1 to 4 is refused. Two cases give that very input: headings-10 wants it read in order, and [labels-17](bugs/labels-17.md) wants it matched or refused.
No rule meets both. We first read it in order, and then went back to 0.3.0's refusal, since a wrong answer is worse.

A flag under a word that is not in the vocabulary, with cells of 0 and 1, is an unused column. Users who add `scar` expect all points to count, and the note names the column.
