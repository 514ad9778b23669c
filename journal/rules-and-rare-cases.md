# Rules and rare cases that left the manual in 0.6.0

These passages stood in the manual at 8b3b0c45, until it was [rewritten for a newcomer](plain-manual.md). They give limits and rules that no user sets, or that a message states when they matter. They are as they were, without their links.

## What a job takes from a fit

| from the earlier fit | what the new job does with it |
|---|---|
| a fitted field | It replaces the one in `[tissue]` or `[model]`. A new fit starts from it, or holds it fixed and writes it out again. Keep giving the fields that were not fitted |
| a moved site | The stimulus with the same `center` as before goes there. Other stimuli stay where you put them. A `start`, `radius`, `speed` or `duration` that you have changed keeps your value |
| found sites | They pace their beat, if it still has no stimulus or has `sites` |
| an offset or a gain | A fit fits it again, as does any job that continues a preview. Other jobs reuse it for the same recording, unless they give `offset` or `gain`. A new recording beside that one has its own fitted |
| the time step | With only a `duration`, the job derives its step from its bounds, as the fit did. Without bounds it takes the fit's step, or a shorter one if it must |

## The verdict's limits

| check | fails if |
|---|---|
| reach | over 0.1% of the observations are `unreached` by any front |
| annotations | over 10% of the points that are not held out were set aside |
| size | the RMS residual is over 1.5 times `fit.noise`, or without that key, over half the times' standard deviation. Durations may be uniform, so that of repolarisation must then also be over 3% of its values |
| pattern | the `correlation` of neighbouring residuals is over 0.12 + 1.25 / sqrt(points). Read the field as an apparent conductivity then |
| evenness | `unevenness`, which is 1 for normal noise, is over 1.25 both with the weights and without |
| traces | their relative residual is over 0.02, and it or `trace_correlation` is over 0.5. Likewise for signals, whose correlation is taken before any smoothing |
| enough points | there are under 20, and no `fit.noise`; or a cardiac fit's regions, offsets and sites have more unknowns than it has points. A trace is one point for each field |
| sites | a given site ends over two radii and a cell from its `center`, unless that is near the edge by which its front enters. All trust is then 0. Correct `center`, or flip the map if the verdict finds it mirrored |
| direction | a beat fits its signals only upside down. All trust is then 0 |
| weak sites | one of a beat's several given sites barely starts a front, or failed to late in the search; all trust is then 0. Or a stimulus fails its trial. Make it stronger or wider |
| rivals | another anisotropy explains the recordings better than the fitted fields do, or a filter that no search could fit. The fields that set the speed then have a trust of 0 |
| rims | the tissue seems to go on beyond a wall. Give the map a margin, or remove a key that lowered the smoothing |

The checks of points are made for activation times and for repolarisation; `fit.noise` is that of the latter only if no beat has the former. A residual under 0.005 ms, or 0.1 ms in repolarisation, always passes size, pattern and evenness. The verdict also notes a held-out residual over 1.5 times the fitted one. With the default smoothing, this means that the points are too sparse for the detail, and more smoothing makes it worse.

No check can see an error that the fields absorb. A wrong cell model or a coarse spacing shifts the whole field, smooth noise looks like tissue, and a wrongly pinned site drives nearby cells to a bound.

**Weak stimuli**

If a fit has changed the conductivity around a given site, or several of its steps have lost a front, it runs the beats in question with their stimuli halved. It doubles those that then fail, and searches again, which about doubles its time. A fit that you stop before its twelfth iteration still makes that search, for as many iterations.

Unless the recordings rule the second fit out, cells in which the two differ by 15% lose their trust. A factor of 1.5 near a site also fails the verdict. All trust is 0 if the second fit is then clearly better, or if its search blows up, stalls for lack of a front or is ended by `stop`; those fail the verdict too.

**Rival explanations**

A front shows only the speed in its own direction. So a field can take up a wrong anisotropy, and leave no sign of it in one beat's residuals. A cardiac fit therefore tries rivals on its result, which takes no further run: other uniform fibres, or another ratio along the given ones. A rival speaks for itself by a flatter field, or by smaller residuals where beats cross.

| the best rival | the verdict | the speed's trust |
|---|---|---|
| changes the field by over 6% RMS and clearly flattens it, or saves 7 variances of the noise beyond chance | fails | 0 |
| changes the field by over 4% RMS, or saves 3 variances. Uneven tissue can happen to do that | says that the recordings can't tell | halved |
| is no better, but one with a ratio 1.5 times as high or low would do about as well, as when all fronts run one way | says that the speed across the fronts rests on the given fibres and ratio | kept, and holds only along the fronts |
| any with such a ratio is clearly worse | says nothing | kept |

Give the true fibres and ratio, or fit them to beats from several directions. A fit of `"fibres"` tries no rivals, and one that reaches a limit of under 12 iterations heeds only a clearly flatter field. Fibres that wind, and that the job lacks, are found only so far as uniform ones explain them.
A fit to signals also tries another clock and a recorder's filter. Performance says how often each is missed.

**False walls**

The cells near the walls get a trust of 0 in either case:

- In a sheet or slab, the outer 0.5 mm has a median conductivity under 0.9 of that 3 mm further in along two recorded edges, or under 0.84 along one, for a third of the edge or 10 mm.
- The residuals show that the recorded fronts don't speed up before the walls. In other shapes than a sheet or slab, the fit must also have slowed the rim.

Too few points may lie at a sheet's or slab's edge for either sign. Unless the residuals already rule out tissue that goes on, the fit then searches again as if it did, which about doubles its time. A fit that you stop before its twelfth iteration still makes that search, for as many iterations.
Unless the recordings rule that second fit out, the cells in and around which the two differ by 5% lose their trust, and the verdict says so. It fails if the second fit is clearly better. The fields stay those of the first, so give the map a margin if the tissue does go on.

## Trust and error bars

Every fit writes `trust`: for each cell, how well the recordings would show a change of the field by a factor of 1.6. It costs up to 8 more gradients.

With several fields, each has its own, such as `trust_sigma_l`, and `trust` is the least of them. A field's trust counts only changes that the other fields could not explain as well.
So after one beat, `sigma_l` is trusted only where the front runs along the fibres, and `sigma_t` only where it runs across them. Fields with the same effect, such as `"scale"` and `tau_in`, divide the trust between them.

A recording lends trust only where it sees: times to the fields that set the speed, repolarisation to those such as `tau_close`, and traces and electrograms to both, unless blanked as the front passes. Trust is halved in a narrow patch of durations, whose depth no recording shows. A field that a continued fit holds fixed has only the earlier fit's trust.
With several `regions`, a cardiac one gets over 0.5 only from points recorded within it, and only if there are enough points for all regions.

`error_bars = true` gives a 90% interval in each cell for each fitted field but the fibres, unless you stop the fit. The intervals come from further fits to made-up data: the fitted field with random detail, recorded with `fit.noise` or else the residuals' noise.
They assume that the model, the fixed parameters and the bounds are right, and that the noise is independent. They miss a scar that no recording shows, and detail finer than the data resolve.
The verdict warns if the fit ended too early for them, or has too few points to show the noise.

## The weights of the regulariser

| symbol | meaning |
|---|---|
| `q` | the sum over the axes of `((x[next] - x) / spacing)²`, where the next cell is simulated |
| `noise` | `fit.noise`, or else each iteration's RMS residual, with 0 for unreached points; at least 0.02 ms |
| `count`, `spread` | the number of fitted times, and their standard deviation |
| `radius` | the RMS distance of the cells from their centre |

With this weight, pure noise leaves the field flat. A lower `noise` gives more detail, but no truer field. For `"scale"`, structure in the first guess costs nothing.
Between sparse electrodes, the change is also smoothed over a third of their distance, since a spike at each would match the times more cheaply than a scar.

Other recordings have weights of their own, for each beat. The squares of all weights add up.

| recording | weight | where |
|---|---|---|
| traces, and likewise signals | `0.4 × trace_weight × residual × stretch × radius / sqrt(values)` | `residual` is relative, and at least 0.001. `values` counts the fitted values, fewer where successive residuals are alike. `stretch` is the traces' relative change for a relative change of speed, or 1 for a field that sets no speed |
| repolarisation | `repolarisation_weight × noise × delay × radius / sqrt(count)` | `noise` is its RMS residual, and at least 0.1 ms. `delay` is the RMS of the simulated values for a field such as `tau_close`, and half of `spread` for one that sets the speed |

For fibres, `q` has `1 - (f . f[next])²` in place of the squared difference, and the term is quadratic unless `regulariser = "total_variation"`. Raise `fibre_smoothness` if single cells lie across their neighbours.
Its default is the weight above, held between 0.2 and 3.2 (0.12 and 1.92 for total variation). With `regulariser = "smoothness"` or `regions`, it is 40 times their weight (4 times for total variation).

**Fixed weights**

`smoothness` replaces the weight above, and changes nothing else. A higher one than `history` shows seldom gives a truer field.
These keys choose another objective, with a fixed weight and no smoothing between electrodes:

| keys | term | weight without `smoothness` |
|---|---|---|
| `smoothness = 0` | none | |
| `regulariser = "smoothness"` | weight × mean of `q / 2` | 0.005 ms² mm², and up to 256 times that for sparse times. This is too low for noisy data |
| `regions` | the same; or with `regulariser = "total_variation"`, weight × mean of `sqrt(q + 0.05²) - 0.05` | 0 |

## Screening and the optimiser

| role | which points | in the loss |
|---|---|---|
| left out | those within a cell of a stimulus, which decides their times; those of weight 0, or under 2e-6 of the eleventh heaviest | no |
| set aside | likely wrong annotations: their residual differs from their 8 neighbours' by more than noise, tissue or grid explain | no |
| held out | the share `held_out` | no. All are scored in `held_out_rms`, wrong annotations too |
| unreached | no front gets to any of its cells. Other points read only the cells that have a time | at the run's last time, with no derivative. If the offset is fitted, theirs is the earliest recorded time |
| fitted | all others | yes |

Leaving out the times at a stimulus and setting points aside is called *screening*. A point comes back once the fields explain it. A scar that delays only one electrode looks like a wrong annotation, so compare with `screen = false`.
Screening needs 20 points in a beat, and sets aside at most 32,768 in a job. Above 2,048 points, `blocks` can decide a point that is near the limit.

**The optimiser**

1. While fronts miss over 5% of the observations, the fit doubles or halves whole fields.
2. It fits the given sites' starts, so that no site moves to make up for a delay.
3. It fits one number for each field, one rotation of all fibres, and the sites. Steps 2 and 3 take up to 22 iterations.
4. It fits each cell, by L-BFGS within the bounds. Most iterations take one gradient, and each is saved.

It ends at `iterations`, on `adhex stop`, when no step lowers the loss, or when five iterations together gain under 1e-3 of it (1e-4 for traces alone, and 1e-6 for the other objectives).

A step that loses a front is rejected, even if it lowers the loss. A fit to recorded repolarisation makes several such searches.

**The coarse grid**

A large fit takes most of its steps on a grid that is 2, 4 or 8 times as coarse, and a note says so. One iteration is then several coarse steps, checked by a forward run on the job's own grid. Most machines wait during the coarse steps.
Exact gradients follow if the coarse grid can't resolve the field. They only sharpen edges, so `iterations = 3` gives a quick first answer. All results are on the job's own grid.

A coarse grid needs the default objective, recorded times and no receivers in every beat, only conductivities fitted, uniform cell parameters, and no periodic axis.
It must have 8,000 cells, still resolve a front, and join no tissue that the mask separates.
In `history`, such an iteration has `coarse_evaluations` and no `gradient_norm`. The `receipt` leaves the coarse gradients out.

## Rare cases of fits

| case | what happens |
|---|---|
| a map has a patch with no times | If the patch holds 3 x 3 cells or has 24 in all, as in a scar, no pixel reads its cells |
| a sphere has under 16 recorded times of its own, and there are no recorded signals | By default it does not move |
| a sphere is under three cells in radius | It keeps its total charge, so its reported `amplitude` may be higher than yours |
| a sphere lies mostly outside the grid | It becomes an entering front, unless you pin it |
| a small site keeps failing to start a front | A found site is enlarged, which may raise the loss once. A given one is not, and the verdict says if the search stalls there |
| a front enters from outside | Its `start` is when it reaches the grid, and the layer that it paces is left out. Its centre gives a direction, but only a rough distance. The search may miss a source within two radii of the grid |
| a site near a wall may also be an entering front | A note says so. The fit searches from both, for up to `iterations` each, and more often if several beats are in doubt. It takes the entering front only if the loss is 2% lower; `entrance` then has that search's first sphere. To search once, pin the site or give it a `speed` |
| you look at such a fit early | `history` and a preview show the first search, and later the best finished one. `stop` gives the best so far. The verdict says if too few iterations may have chosen wrongly |
| you continue on another spacing, or with another cell model | Fields are resampled. A job that gives a velocity, and does not fit it, takes the fitted velocity instead of the conductivity |
| you continue in m/s | With another step or `quadrature`, the fitted conductivities are scaled to keep their velocities. A velocity that was not fitted is converted as in the fit |
| a fit of `"scale"` continues one of `sigma_l` and `sigma_t` | It starts from both. The bounds on `scale` still refer to the job's own `sigma_l` |
| you continue with a recording that was saved anew | It is known by its values and their places, to single precision. If any differs, it is another recording, and a note says so |
| a new beat without a recording mixes several beats' stimuli | Each takes its fitted site and `start`, if the fit had only one stimulus with that `center` |
| a new beat has `sites` | Without a recording, it takes the found sites if the fit found them in only one beat. With another recording, only a fit can find them, and other jobs are refused |
| several of the fit's beats had the same stimuli | Keep their recordings, or keep all of those beats in order. Otherwise the job is refused, unless it is a fit that moves those sites anyway |

## Fits of repolarisation

- `weights` applies to all of a beat's maps. A flag such as `APD valid` leaves out only that column's value.
- Activation and repolarisation times share the beat's `offset`. Durations have none. Without activation times, it is 0 by default even in a fit, and `"fit"` is refused if nothing else fixes the level of a fitted `tau_close`. Traces that last until repolarisation fix it, and so do signals whose T waves show it.
- A fit holds out and sets aside these points too, and lists the latter as `repolarisation_set_aside`. Pacing sites move only if activation times or signals were also recorded.

**How a fit takes them**

Neighbours repolarise together. So slow tissue could stand in for a patch of short durations, and the regulariser flattens such a patch at little cost. A fit of a field of recovery, such as `tau_close`, therefore makes several searches. Each has up to `iterations`, and `history` names it as `search`:

| `search` | what it fits | to what |
|---|---|---|
| `sketch` | the fields of recovery, for up to 15 iterations | all recordings |
| `conduction` | the sites and the fields that set the speed; with waveforms, the others too | all but the recorded repolarisation |
| `recovery` | the fields of recovery | all recordings |
| `contrast` | the same, with the same weight | the same, with each residual of repolarisation added to its recording |
| `result` | nothing. This row has the job's own loss, which the verdict goes by | all recordings |

One search of all fields replaces the first three if the fit has `regions`, no field that sets the speed, or no recording but repolarisation. `contrast` is left out if there is no regulariser, or if a search was still gaining at its limit.

A short patch of under about 10 mm gives nearly the recording of a narrower, deeper one. The fit finds where it lies but not how deep it is, so the patch has half the trust, and the verdict notes it.

If only repolarisation times with `offset = "fit"` and signals were recorded, the fit also scans the level of the field, from bound to bound in steps of 15%. It searches again from a level whose T waves match better.
The field has trust only if the signals rule out every level that is over 25% away. Otherwise the verdict fails.

## Fits to signals

It is a digital Butterworth filter at the rate of `trace_interval`, and starts at rest on the run's first sample. With `causal = false` it equals SciPy's `sosfiltfilt` with `padlen=0`. A recorder's Bessel or FIR filter is matched closely enough by the best of these.
The filter sees only the run. So give a `high_pass` of a few Hz or less only if the recording kept that filter's drift, and not if its baseline was removed since.
The gradient is exact for a stated filter. With a fitted cutoff it is as exact as that cutoff is the best, which is usually to 1e-8.
The result's `signal_filter` has all parts, and can be given to another job. A job that continues a fit with the same recording takes it.

**Fitting**

If a simulated spike does not overlap the recorded one, the gradient can't pull it there. So a fit smooths over 32 ms at first, then over 8 ms, and finally over the job's own `signal_smoothing`.
Each of the first two stages takes up to a quarter of the iterations. The loss jumps between stages, and `history` shows their `signal_smoothing`.
A fit skips them if it has under 12 iterations, or continues a fit that was past them.

Pacing sites that you give move, and their `start` is fitted too. Give the delays between a beat's sites to about 5 ms, or beside recorded times each `start` to 25 ms.
Without recorded times, a site that starts inside the grid's box stays inside that box. If a beat has more sites than its signals show, the fit may push one out of the tissue. That site is then dropped: it is back at its first place, its `start` is 1e9, and the verdict names it.

`fit.held_out` holds out whole leads, but none that is a sum of fitted leads. So of a full ECG it takes only chest leads. Their relative residual is the beat's `held_out_signal_rms` in `result.json`; beside recorded times, the printed columns `rms` and `held out` are of the times alone.

**Sites from an ECG**

A beat with `observed_signals`, no recorded times and no stimulus gets its sites from the signals. `adhex.heart` writes such a job.

```toml
[[beat]]
observed_signals = "beat.csv"
site_region = "endocardium.nii.gz"   # without this, a site may lie anywhere in the tissue
sites = "find"                       # up to 12, or give their number
```

1. As the job is prepared, the tissue is reduced to about 8,000 nodes, which are 3 mm apart in human ventricles. Travel times on those give a map and its signals in microseconds.
2. 48 searches anneal the sites, their starts and one speed, within the fit's bounds. They use up to 12 leads, none of which is held out.
3. The sites are taken that explain the signals and also come near the mean map of the best searches. A site that an earlier one is still pacing is left out, or starts later if you gave their number. A note says how far the maps of the other good searches lie.
4. The fit starts from those sites, and from that speed if it fits `"scale"`. It moves them within `site_region`, and fits their starts and radii.

The search runs on the client, also in `adhex check` and `adhex verify`, and gives the same bits on any machine. A job that continues the fit with the same recording takes its sites, and makes no search.

**An ECG has many explanations.** The fitted map is usually within 8 ms of a simulated truth. The sites only stand for that map: there are often more than the truth has, and elsewhere. Other sites in other tissue would do as well, so **no field of such a fit has any trust**.

- The run's clock is set so that the first site starts a few ms into it, unless you give `signal_offset` as a number. Make the run as long as the recording's lead-in and its QRS complex together, and leave out the T wave.
- Such a fit tries no other clock or filter. Give `signal_filter` if you know it.
- `site_region` also holds spheres that you give, unless they are pinned. A site lies at the mean of the region's cells near a free point, so it keeps to the middle of a thin layer and a little inside a thick one. It may lie between two parts of the region that are closer than two nodes.
- A beat can't have both given stimuli and sites that are found in signals. A periodic grid is refused.

**The recording's clock**

An ECG is seldom cut where the beat began. One that is cut 4 ms late looks like tissue that conducts 40% better, and one with a lead-in like slow tissue.
So a fit searches twice, for up to `iterations` each: first with a `signal_offset` of 0, and then with the best offset at every step. It takes the second fit only if that starts a stimulus at least 0.25 ms earlier or later, and the misfit of all recordings is lower by 9 variances of the noise for each beat. Meanwhile `history` and a preview show the first.

| you | do this |
|---|---|
| know the recording's time at the run's start | Give it as `signal_offset`. The fit searches once |
| know that the recording was cut by eye | Give `"fit"`. The fit searches once |

Maps, `signals_0` and the sites' `start` stay on the run's clock. Add `signal_offset` to have them on the recording's. A job that continues the fit with the same recording takes its offset.
Only as much of the recording counts as the run is long, so make the run as long as the lead-in and the beat together. The simulation is read between its samples by a cubic, and keeps its first and last values beyond its ends.
If a recording that was cut late outlasts the run by 2% while a front is still under way, the verdict says to lengthen the run, and nothing has any trust.
A fit that reaches a limit of under 12 iterations tries no other clock, filter or direction.

**A filter that the job does not state**

Without `signal_filter`, a fit first searches with none. If any low-pass would then lower the misfit, it searches again with the best one at every step, and takes that fit if it is closer or has the lower loss. The verdict then gives the cutoff.
One such search has only zero-phase filters, and another only causal ones, in all beats alike. Unless you gave `signal_offset`, two more try each on another clock. Where a search that ends within 15% of the best loss has a conductivity over 15% from the best one's, the cell has no trust. A search that needed another clock does not count if it is still worse by 9 variances. A causal one is also tried where a beat has only signals and the regulariser costs over 9 variances of the noise.
An unfiltered recording seldom needs these searches. A fit also makes them for a low-pass that the job states without `causal`, so give that if you know it.

While a search with an open filter smooths the signals, it fits their offset too, since smoothed signals show little of a filter but its delay.
If a filter would lower the first fit's misfit by 9 variances of the noise, and no search with one is better, the speed has no trust. Nor has it any if the filter that was found is zero-phase, with under 35 Hz or under 10 Hz for each order. State the filter then. A high-pass is never looked for, so always state that of bipolar electrograms.

**Signals that are upside down**

A front that runs backwards gives much the same ECG with the opposite sign. So if a fitted `signal_gain` is negative, the fit searches again with that beat's sites mirrored in the grid's centre. It takes that fit unless the misfit is higher by 9 variances.
If the gain stays negative, the verdict says so, and nothing has any trust. Negate a recording whose sign is reversed. None of this applies to a beat whose sites are all pinned, or that has recorded times or traces.

- Only tissue ahead of the front sleeps, which changes no bit of a signal. Every cell is computed if a conductivity is over 300 times from its mean, if a beat has only very faint stimuli, or if one of the `lead_fields` is somewhere about 1,000 times flatter than at its steepest. A fit to signals has no coarse grid.

## A patient's files

- An image may be flipped, tilted or cut in thick slices. It is refused if its header gives two sizes or two handednesses for the voxels. Axes in the order z, y, x count as a mirror. With `--mirrored yes` the case keeps the file's left-handed frame.
- A mesh that is under 20 across needs `--unit`. Islands of any label are left out. A narrow thickening of the wall looks like a papillary muscle.
- The chest stands upright if the heart lies in RAS or LPS as hearts do, and is otherwise turned to suit the heart's axes. The sites' heights give a mean heart a normal QRS complex.
- On an ellipsoid with a wall of ten cells, 99.9% of the helix angles are within 5 degrees of the rule's. The worst of 15 orientations is 5.9. A positive angle winds as a right-handed screw does.
- An ECG may have 100 to 50,000 Hz, and complexes of 0.03 to 20 mV. A lead that keeps one value for over 2 s is missing there, and beats with missing samples are left out.
- Of shapes that are about as common, as in bigeminy, the one after the longer pause is taken. Few beats of a shape leave some of the baseline's wander in the T wave.

## What the readers look at

| input | how it is read | what to do |
|---|---|---|
| fibres | along the world's axes, and not turned with the voxels. RAS is assumed, unless only LPS makes them follow the walls | For ITK's, add `:axes=LPS`. For FSL's, add `:axes=voxel`; if the affine's determinant is positive, first negate their first component. That case is doubted unless the fibres follow the walls |
| a plain array beside an image or a lead field with flipped or reordered axes | in the grid's order or the voxels', whichever its shape or empty cells show. A recording's gaps, and the zeros of a region, a weight, a cotangent, a state, a conductance or a lead field, count only if they trace the tissue's outline | Save it as NIfTI, or accept the doubt for the grid's order |
| a square table of traces | by the receivers' names, or an axis named `time` | Add those, or accept the doubt for a row for each receiver |

**What a file says of itself**

adhex uses a file's labels, coordinates and flags, or refuses them. The same holds for xarray, pandas and h5py objects.

| what | how it is read |
|---|---|
| units | From the attribute `units` or `unit`, or from headings such as `lat (s)`, which must agree. A stated unit is converted or refused. Traces are converted only for a model in mV |
| packing | `scale_factor`, `add_offset`, `_Unsigned` and NWB's `conversion` apply. Values excluded by `_FillValue`, `missing_value`, `valid_range`, `valid_min`, `valid_max` or netCDF's default fill become NaN. A range that cuts through the values raises `valid-range` |
| axes' names | `x`, `y`, `z` and `time` are put in order, also within names such as `pos_y`, `x [cm] (L-R)` or `Elapsed time (s)`. netCDF's attribute `axis` counts too, and NeXus's `axes` if the axes have no names |
| axes' coordinates | They are the cells' centres. Evenly spaced ones place the array as an image. Whole numbers with no unit are indices, unless their step is the grid's spacing. An image of one layer needs that layer's coordinate, which may be a scalar |
| text along an axis | As a table's headings, or as a vector's components. So are whole numbers along an axis named `id`, `name`, `channel`, `receiver` or `electrode` |
| auxiliary coordinates, such as `y(row)` or `name(channel)` | In place of an axis that has no meaning, or that only counts and has no unit. Along a list of points with labelled columns, they are further columns |

In HDF5, auxiliary coordinates are an axis's further dimension scales, the datasets listed in the attribute `coordinates` (in its group or one above), and flags among `ancillary_variables`. An xarray must have its flags as coordinates.

| place | what counts |
|---|---|
| a table | each line above its header, each `#` remark, and a further row of its header. Among points, a column under one of the keys below, or with one unit or one figure but 0 and 1 throughout, unless its heading describes the points, as `region`, `cycle length` or `impedance` does |
| attributes | those of the array, of its groups and of its file; in Python, its `attrs` |
| other variables in a `.mat`, `.npz` or HDF5 file | all but matrices of numbers, lists of over 256 numbers that follow no axis of the array, and groups with an array of the same name and as many axes. Those are other arrays. But a matrix counts if it is called a time, a gain or an offset, or has up to 256 numbers for each row or column (4, if those are five or fewer) and no plain name such as `electrodes` |
| the traces' names and coordinates | a word that all names have and no receiver has, as in `A_counts`; a coordinate that is the same for all traces |
| the first four rows under a recording's header | a row that counts the rows below; one from which most traces jump, by five times their next steps; or one before a row of zeros. They need `skip` |
| the file's name, and the array's within it | `uV`, `nV`, `cm`, `um`, `s`, `us`, a unit's English name, `frames`, `LPS`, a rate above 20 Hz, such as `500Hz` or `fs500`, or an interval of up to `10ms`, where adhex would assume otherwise. Its other words do not count |
| the numbers of signals whose `signal_gain` is 1 | values over 200 mV, or only whole numbers that go above 10 mV. After the run, signals that are under a hundredth of the simulated ones raise the doubt `units` |

A file must say what it holds. adhex can't notice a wrong unit or rate that only a free word of a name gives, as in `lat_bilder.npy`, while the numbers are plausible. Nor can it notice a row of settings from which the traces go on smoothly. Describe such an input unasked.

These forms are understood in each place. A key may have any case, and `=`, `:` or a space may follow it.

| form | what happens |
|---|---|
| `fs`, `SR`, `sfreq`, `srate`, `sample rate`, `sampling frequency`, `samples per second`, `sampling interval` or `sample period`, with a figure; `2 msec/sample` | It must match the job's interval, unless the recording has its own times. A rate with no unit is in Hz or kHz, and an interval in ms or s |
| `dt`, `DeltaT`, `interval`, `rate` or `frame rate`, with a figure; a variable `t` or `time` that rises evenly from 0 | If it differs from the job's interval, it may be a pacer's, so the input needs a description |
| `units: uV`, `UnitName`, `ECG (uV)`, `values in uV`, or `_uV` in all names | The values, positions or times are converted. A unit is a metric symbol, or its English name |
| `CoordinateSystem = RAS` or `LPS` | LPS needs the key `frame`, since only you know which frame the grid has |
| `leads`, `channels`, `names`, `channel_names` and the like, with a text for each trace; BIOPAC's list of channels | They name the traces |
| `gain`, `scale` or `conversion` of 1; `offset` or `baseline` of 0 | They change nothing |
| `patient`, `subject`, `date`, `author`, `institution` or `version`, with one word that is no unit or rate; any word with a date such as `2020-02-24`; a title or `long_name` of plain words such as `Activation times`; the own attributes of MATLAB, netCDF and NeXus | They change nothing |

A statement that the job's keys contradict is refused.

A flag is a column or a coordinate that says whether a point, or a receiver's trace, counts. Its cells must be 1 or 0, `true` or `false`, `yes` or `no`, `T` or `F`, `Y` or `N`, `on` or `off`.

| its heading | meaning |
|---|---|
| `valid`, `include`, `accepted`, `utilized`, `use`, `good`, `ok` and the like, also as in `LAT valid` or `isValid` | 1 keeps the point |
| `invalid`, `exclude`, `rejected`, `bad`, `outlier`, `not valid` and the like | 1 leaves it out, and an empty cell keeps it |
| any, above cells such as `accepted` and `rejected` | as the cells say |
| a legend, as in `qc (0 = good, 1 = bad)`, or netCDF's `flag_meanings` | as the legend says. It must not contradict the heading |
| `valid` with an unused column's name, as in `P-P valid` | It leaves no point out |
| an unclear one: `contact ok`, `outliers`, `noisy`, `flag`, `mask`, `status`, `selected`, `qc`; or any, above cells such as `not used` or `bad contact` | It is refused if it might leave a point out. Rename or remove it |
| one that describes the point, such as `scar`, `ablated`, `epi`, `paced` or `region` | It is no flag. In a table, a note lists it as unused |
| any other, above marks such as 0 and 1, or remarks that only some points have | The doubt `unknown-flags`. Accept it if all points count |

**Recorded traces**

Give a column or a row for each receiver, with the receiver's name as its heading:

    time (ms),apex,base
    0,0.00,0.01
    1,0.35,0.00

- **Times.** Values start at time 0, with one for each step. With `trace_interval` they are that far apart instead, and only the time that the run covers counts.
  A column `time`, `t`, `sample` or `sample #` is optional, and must agree with that. So must a first column of times such as `0:00.002`. Without a unit it is in ms, or in s if only that suits the job.
- **Values** are not shifted. For `mitchell-schaeffer`, bring them to 0 at rest, and unless the job is a fit, to 1 at the peak.
- **Missing values** are NaN. So are -999, -9999, -10000, -99999 and the least integers of 16, 24 and 32 bits, if all other values are under half their size.
- **Names.** If traces and receivers both have names, they must match, and may come in any order. Otherwise traces are taken in the receivers' order.
  If both sides have lists that don't match, or a list's numbers are shuffled, the job is refused until it says `order = "receivers"` in the input's description.
  Case, spaces, punctuation, leading zeros and word order don't count, except in a lead's poles, or if two names differ in nothing else, as `RV+` and `RV-` do. One side may add the same part to all names, such as `V_` or `(mV)`.

| key | meaning |
|---|---|
| `folder` | where the files are. You may change it |
| `hashes` | of the files, as `xxh128sum` prints them. A changed or missing file is refused. For the `result.json` of `continue_from`, only the grid, sources, offsets and gains are hashed |
| `model_versions` | These must still be the same |
| `continued_fields` | what a fit took from an earlier one, and writes again |
| `orienting` | earlier fits' flipped recordings that show how a fit's plain arrays lie |
| `lead_fields` | a hash by which a job of 0.4.0 is known as the same |
| `replaced` | images and results' grids that Python's `replace` took out, and that still place or orient the job |

## Rare cases of files

Besides the cases below, a file is refused, with the cause, if:

- An untilted image has the grid's shape, but lies elsewhere.
- Names suggest another order than the data's, as `ny` before `nx`, `y1, y10, y2` or `ch2, ch1, ch3` do.
- An axis's name may have an unknown unit, or a trace's coordinate may be its clock.
- A valid range means one thing before unpacking, and another after.
- A table's row may be a subtotal or a comment, or quotes enclose other rows.
- A mesh's text file lacks its last newline.

| in an array | what happens |
|---|---|
| a NIfTI has no sform or qform, and voxels of 1 | It is a plain array |
| packed fibres, weights or parameters are within half a step of 0 | They are 0, unless all the weights or the parameter's values are above 0. For values that you unpacked, the attribute `stored_step` gives the step |
| x, y and z are turned, curved, uneven or scattered | Recorded times are read as electrodes: whole numbers then need a unit, and a sheet needs no z. Other fields are refused |
| coordinates come from `meshgrid` | They count as an axis's, even if partly NaN |
| one axis of an image has several coordinates | Its own positions win over auxiliary ones, and positions over labels. Two auxiliary ones for x, y or z are refused, as is a turned mesh beside its own |
| only other coordinates, such as `lon` and `lat`, place the axes | Refused, unless they count up, or are the grid's own along an axis of unique length. A lone one with no unit, such as `region(row, col)`, places nothing |
| an attribute, such as `channel_names`, has a text for each row or column | It is an auxiliary coordinate. In xarray and netCDF it may be stale, so it is refused if it alone would reorder the data |
| a flag, such as `valid(row, col)`, stands beside the values | It leaves out recorded times and traces. Beside other fields, it may reject only NaN and 0. Weights and cotangents may carry their map's flag |
| a varying `weight` stands beside the values | It weighs electrodes. For a map, give it as `weights`. It is refused beside traces, and unused beside other fields |

| in a table | what happens |
|---|---|
| a map has empty rows, or its first column may number the rows | It needs `grid.shape` |
| the header ends in `...` | Rows may be longer than it |

| in recorded traces | what happens |
|---|---|
| pandas' row numbers | Samples that are not numbered 0, 1, 2, ..., by their times or by their steps raise `clock`. Receivers that were sorted without their traces raise `orientation` |
| a unit in the name of a Series or a selection | It raises `units`, since arithmetic keeps that name. Give the key `unit` |
| a bare `V` in every name, as in `I_V` | It needs a description if the values could be volts |
| names in several columns, coordinates or index levels | Up to three together may name a trace, as a catheter and a pole do |
| labels that don't count as names | A single trace's quantity, such as `V`; constants and fractions; ids 1, 2, 3, ..., and `ch1, ch2, ...` unless a receiver's name has that word |
| several lists of names | A column `name` or `label` wins, as does a heading that both sides have. A `reference` reorders nothing. Otherwise, lists or positions that contradict each other are refused |
| the same numbers on both sides | They are matched if they share a heading, or are in `name` or a lone `id`. Elsewhere, after a prefix such as `ch`, or as 0, 1, 2, ..., they must be in the same order |
| no names in common, but coordinates x, y or z | Traces are matched to receivers within 0.01 mm, or refused |

| elsewhere | what happens |
|---|---|
| a mesh has line elements, such as openCARP's `Ln` | They are left out, so walls join only where they touch |
| a mesh has a gap | It may close if the way round is under about 5 mm, plus three times any `--thickness`. That option also joins points, and surfaces within a cell of each other. A site beside a gap becomes a region on its own side, which no fit moves |
| a killed command leaves `.adhex-partial-*` | If it had begun to fill `--out`, the next command moves those files back there |

## The doubts' limits

Large arrays are judged from a sample. `adhex verify` skips the cardiac doubts, since derivatives are exact on any grid.

| name | raised when |
|---|---|
| `coarse-grid` | a front is over 25% too slow or fast (a fit is judged at its recordings' speed); no single conductivity gives a velocity; or a wave's direct arrival is over 15% off (over 5% gives a note; echoes are not judged) |
| `coarse-step` | `dt` causes such an error, is unstable for a state other than the voltage, or is too long for a wavelet |
| `thin-tissue` | over 5% of the mask, or a wall or a bridge, is one cell thick and so not simulated; a scar is too thin to block; or a stencil reaches through a wall |
| `units` | a value looks like another unit, such as mS/cm, cm or seconds; a front's speed is outside 0.04 to 5 m/s or far from the recordings'; `sigma_t` is well above `sigma_l`; or the threshold, the traces, the signals or an initial state are off the model's range |
| `rested-velocity` | a job in m/s has an initial state in which fronts are over 2% off the speed of rested cells |
| `rough-gradient` | an imported cell has a jump that spoils this gradient. Activation times from rest are usually spared |
| `sample-marks` | in recorded traces or signals, a number such as -9999 or -32768 seems to mean "not recorded", but true values are as large |
| `time-marks` | a number such as -1, 0 or 9999 seems to mean "not recorded", or all times are equal |
| `clock` | with a fixed offset, the times near the stimuli are over 4 ms late or 2 ms early; a recording's row numbers suggest other times; or a fit's repolarisation times come before its activation times |
| `repeated-activation` | recorded times or durations may belong to a second wave. A map has only each cell's first activation |
| `no-capture` | a stimulus would not excite a cell; or, after the run, no front left it |
| `unreached-tissue` | recorded times lie where no stimulus leads, or span over twice the run; or, after the run, a blocked front missed 2% of them (25% in a fit), or the traces miss the recorded ones |
| `moved-electrodes` | 2% of the electrodes or receivers lie over 2 mm outside the tissue, half over 1 mm, or one beyond a periodic seam |
| `mask-values` | a mask holds several labels, or fractions; or the label 0 of `regions` may be the image's outside |
| `orientation` | an array can be read two ways, or recorded times look mirrored or fall with the distance from the stimuli |
| `incomplete-file` | a table's last number seems cut off, or HDF5 chunks were never written and would read as 0 |
| `table-rows` | a line of a recording may or may not be a sample, or its first column may number the rows |
| `unknown-flags` | a column or a coordinate may be a flag, but its heading is not understood |
| `valid-range` | an array's valid range excludes values that go on from the others, as after arithmetic in xarray |

## Velocities

| case | what happens |
|---|---|
| the speed varies with a field or bounds of `tau_in`, `chi` or the like, or with cells that start away from rest | The conversion aims at the middle speed. If the speeds are over 2.2% apart (3% with a field of fibres), velocities are refused, and a fit in S/m writes none |
| a beat has an initial state | Velocities are still those of rested cells, as in one long run. If its typical cell has another speed, a fit in S/m writes none, and a job in m/s raises `rested-velocity`, unless that is the final state of one in m/s |
| `ten-tusscher` with another `k_o` | Even default cells speed up by 2% in 400 ms. Give conductivities, or start the stimuli at 500 ms |
| the directions across uniform fibres differ in speed, from coarse or unequal spacings or oblique fibres in tissue over 2 mm thick | The conversion aims at the middle. Beyond 2%, `velocity_t` raises `coarse-grid`, and a fit in S/m writes no `velocity_t` |
| fibres are oblique to the grid | A front feels both conductivities. A fit of one then changes the other's velocity, and writes that too if the job gave it. The conversion can take seconds, or processor-minutes for a `ten-tusscher` fit |
| both velocities vary in a fit | A cell's velocity may exceed a bound by the grid's error. Bounds are kept as conductivities, wide enough for any tissue with `velocity_l` up to five times `velocity_t` |
| a continued fit has cells outside its bounds in m/s | They are moved onto the bounds |

## Sleeping tiles

At the default `time.tolerance`, the activation times usually have the very bits of the dense run's, so a gradient runs once however near a fit it is. Each run checks this: tissue must rest exactly as it wakes,
and the front must not fall so far behind its pace that a sleeping tile could flip a bit. A run whose risk of that is over 1 in 1,000 has its error estimated instead.
So have a gradient that is far from a fit, a looser tolerance, and `ten-tusscher` without a mask.

With `mitchell-schaeffer`, a gradient's reverse pass leaves out more tiles still, about a quarter of them near a fit. Each run measures what that loses. `computed_share` is the forward pass's, and `effort.cell_steps` counts all passes.

These all concern sleeping tiles. Three details affect only a result's last bits:

- A job that could sleep cuts its blocks at multiples of 8 cells, and lowers `round_steps` to 1, 2, 4 or 8, with a note. It does so with `dense = true` too, so that a dense rerun has the same bits.
- Such a job rounds the voltage, to about 2^-58 of its range, as do `--reference` and `dense = true`. If the model rests at 0, a voltage under 2^-53 becomes 0, and one on the plateau is rounded to 2^-46. On a test sheet, that moves the times by under 1e-15 and the gradient by under 3e-14 of an unrounded run's, as another order of additions would. A job that sleeps may also round the adjoint and the partial gradient, far within the bound. Rounding shrinks saves, and more than halves the traffic if `round_steps` is 4 or 8.
- A gradient job of `mitchell-schaeffer` that is far from a fit keeps fewer tiles awake than a forward job, unless a scar conducts over 8 times less than the mean. Their maps' last digits can then differ. If its gradient then turns out too small for that, as where beats cancel, it runs again with the forward job's tiles.

Any job runs again densely if:

- A front stalls, resting cells come near their threshold, or activated cells fall back early.
- A front returns to tissue that it passed about 100 ms before, or to a tile that holds such tissue beyond a thin cavity.
- A cell's voltage peaks within about 1e-10 of the threshold.
- A cell lingers under its threshold and then fires: with the default model, for 18 ms at a stimulus or about 50 ms elsewhere. A fit's gradients are exempt.
- A threshold crossing lies at the very end of the run's last step.

A gradient job also does so if its terms nearly cancel, as between two beats, or for a conductivity that hardly matters. Where its error is estimated, it also runs again if:

- The residuals are so small that rounding could move the gradient past its bound. In a slab, a map of 100 ms seldom needs it with 0.3 ms of noise, and often with 0.1 ms.
- The residuals are small, and much of the loss lies beyond a gap of a few cells, or a stimulus only just captures.
- A cell that matters to the loss crosses its threshold very slowly, or follows its neighbours by over about 15 ms.
- A crossing lies at the very end of a step, so that the gradient could jump past its bound. This affects under 1% of large gradients.

To judge its error, a gradient by one conductivity needs the gradient by the other. The job computes that too and does not return it, so it takes the memory and time of a gradient by both.

## CellML

| in the file | in the plug-in |
|---|---|
| other units of time or voltage | They become ms and mV |
| its own stimulus | It is 0. A job's stimulus moves no ions |
| constants that are not parameters | They are fixed in the code |
| rates that jump at a voltage, which would bias gradients | The two sides are blended over 10 mV, or over less if that would move a cell's repolarisation by 0.5 ms |
| a branch on another state, or a switch such as `1 / (1 + exp(z))` that flips within a few steps | If it spoils gradients, it is widened, unless that moves the repolarisation by another 0.5 ms, the rest by 0.05 mV or a front's time by 0.2% |
| quotients such as `x / (exp(x) - 1)` of the voltage | They get a series near 0, in place of the file's own special cases |
| gates | They take Rush-Larsen steps. Markov chains, buffers and all other states take Euler's |
| costly functions of the voltage | They come from tables, which agree with them to near rounding error |

The converter finds the model's longest time step by halving 0.02 ms, until that moves the repolarisation by under 0.4 ms. It halves up to twice more if gradients need it. An automatic `dt` never exceeds that step.
If a jump still spoils a gradient, as in Faber-Rudy's cell, the job raises the doubt `rough-gradient`. Notes name any jump that is left, and any denominator that still reaches 0.

## Python

For a fit job, the function is its `misfit`, so add your own regulariser. Set `screen = false`, or the misfit jumps whenever a point is set aside. Unlike a fit's, it does not jump at the run's end: unreached points share the fitted offset, and a point's cells fade out over the last 1 ms.
The function neither moves nor finds pacing sites, so the job also needs `pinned = true`, or its own result as `continue_from`.

| case | what happens |
|---|---|
| an array of another type has named axes, or an xarray's `valid_range` excludes most of its values | It is refused |
| a read-only array or an input file changes later | The job is refused |
| you `replace` an image or an earlier result | The old image still places the grid and orients plain arrays, so keep its file. A lead field only orients. An old result places the grid until you give a new one. A new image as `grid.mask` takes over from the old mask, and from all old images if no old field is left. For a new grid, also give `inputs={"replaced": None}` |
| a result is doubted or can't be delivered, or `run` is interrupted after a result or an iteration | That is kept, and the exception's notes say where. `result` and `write` take `even_if_doubted=True` |
| your program dies or is suspended during `run` or a function | The job is cancelled after 20 s, or a quarter of its run so far, up to 15 minutes. A program that wakes up runs it again. A fit keeps its preview until the new result is delivered |
| a future uses much memory | It keeps the job's arrays, for `result.job` and `result.save` |
| the cluster starts afresh, and another job gets a future's id | The future raises `BadInputError` |
| a function's argument has named axes | It is laid along them, but not resampled, so its coordinates must be the grid's |
| a function meets `coarse-grid`, `coarse-step` or `units` | These doubts refuse only its first call |
| your backward pass comes late | A job pauses after its forward pass to wait for it. Beyond 16 paused jobs, or after about 20 s (0.75 s if other jobs wait), the forward pass is run again, with the same bits |
| your program ends during an outage | Its paused jobs stay as `cancelled` until you `adhex remove` them |

## Commands and the timeline

| case | what happens |
|---|---|
| no node answers at all | The command tries them all, and fails after 10 s |
| a fit of `run` can't go on, as with too few nodes | It exits with 3, and leaves its last iteration in `OUT-preview` |
| `run` can't write to `--out` | The result goes to `adhex-result-*` in the working folder or `TMPDIR`, with exit code 1. If neither works, or only `TMPDIR` within a Slurm allocation, `run` keeps trying |
| stdout fails | The command finishes its work, and exits with 1 |
| one of several ids fails | `cancel`, `stop` and `remove` end there |
| a new cluster's nodes have not all joined | `submit` may take a job that can never fit. Its `result` exits with 3 |
| a test of `verify` would compare 0 with 0 | It fails |
| a cell model's rate jumps | `verify` names the jump. The gradient must be within 1% of five finite differences or their extrapolations, with steps of 0.2% to 1% |

| cause | the node had more |
|---|---|
| `slow processor` | processor time for each cell-step |
| `more work` | cell-steps, packing or saving for each thread, or `idle` threads |
| `processor taken` | `stolen` or `preempted` time |
| `network` | `network`, `sockets` or `wait_transit` time. Either end of a slow link may be named |
| `disk` | `disk` or `wait_disk` time. The slow disk may be on another node, which holds its copies |
| `stalled` | `stalled` or `silent` time |
| `other jobs` | `other_jobs` time |

A virtual core that has gone idle must wait for its host before it runs again. So once a node finds that its host takes 2% of its time, its threads poll for up to 100 ms where they would have slept.
The timeline counts that as waiting, and `top` counts it as work. A node does not do this on one thread, under a cgroup's quota, or while other processes use 30% of its cores.
Set `ADHEX_AWAKE=0` for the nodes if you pay for processor time, as with burstable machines.

| case | what happens |
|---|---|
| a long or large job | Buckets grow from 50 ms, short phases are joined as `several`, and not all saves and epochs are listed |
| 1,000 nodes | Each takes one sample a second instead of five, and the file has up to 20 MB |
| jobs share a node | Each sees all of the node's network and disk work |
| `/proc` does not count stolen or preempted time | Those stay 0, and the time shows in another part |
| the driver's node dies | The last 1 to 30 s are `unreported`: more in a long or large job |
| the driver and all keepers die at once, or the job resumes from an archive | All earlier time shows as `interrupted` |

## Sharing a cluster

A large job gets machines of its own, since it goes at the pace of its slowest. Its *unit* is the fewest machines on which it recomputes its steps once, and still has the memory to go on if one dies. A job that has enough memory on one machine has that as its unit. If the cluster holds only one or two units, a job may recompute a little more so that another can run.

| when | then |
|---|---|
| a large job is alone | It takes the fewest nodes on which it is about as quick as on all, up to one for each block. Its beats run side by side if there is a unit for each |
| other large jobs come | It gives machines back at a save, unless it is about to end. Machines that make no whole unit go to the running jobs, so 17 machines with units of 5 run jobs on 6, 6 and 5 |
| more jobs wait than there are units | Users take turns. The one who holds the fewest threads goes first, or else the one who has waited longest. A job of over two minutes may grow to its user's equal share |
| a user has no job running, and finds no unit | Their job shares a machine if the memory allows, and if both jobs run on one machine each, or the cluster is too small for both units |
| that is not possible either | A running job stops at a save and joins the line. It does so at once for a job with a quarter of its time left. Otherwise it keeps its turn for 5 minutes, or for up to 20 if it is near its end. Such jobs' saves may take a quarter of the disks |
| a job has waited 10 s for its caller, or for a machine with its input | It gives its machines to a job that waits |
| a job has up to 30 core-seconds | It does not wait for a large one. It takes idle nodes, or else one busy node, in the tenth of the memory that large jobs leave. If it needs more, a large job stops for it at a save. Half of that tenth is kept for jobs of under one core-second. Each user can run eight such jobs, and more on idle threads. It counts as large once it has computed for 30 s, or run for 5 minutes, under one leader |
| a node dies | Only its job starts again, on an idle node or on its other nodes |

A job with `save_every = 0` can't give anything back. If it takes over 5 minutes, it therefore leaves half of its nodes' spare memory to others.

Slower nodes get fewer blocks. An idle node computes for about 20 ms every 5 s, to measure its speed.
A running job moves off a node that drains or has notice. If that saves enough time, it also moves when nodes become free, or when one falls below 55% of the others' speed, or stays below 70%.
A move pauses the job for a second or two, and is listed in the result's `recoveries`.

| if a job | then it |
|---|---|
| can never fit | is refused at submission. Either all nodes, up or down, lack the memory, or even empty disks could not hold two copies of its inputs and result (and of ten iterations' fields, for a fit with no coarse grid) |
| would recompute its steps over 50 times, and take over half an hour for an evaluation even with a core for each block | does not start so. It waits if nodes that are busy or down would help. Otherwise it is refused at submission, and told how much memory or how many machines it needs |
| lacks machines or memory that other jobs hold | holds back only its own queue. Later jobs may pass it, but stop at a save once that lets it start |
| fits only with nodes that are down or have left since it came, or has not fitted since a `restore` | waits for nodes, and lets later jobs start |
| has started, and no longer finds the memory, or would now recompute that often | waits for more, unless it is in its last reverse pass and fits |
| has started, and no node, up or down, has its model's version | is refused after 30 s |
| lacks disk space for its result | waits to start, and holds back only its own queue |
| would take the disk space of any running job, or of earlier jobs in its queue | waits to start. `submit` may wait to upload, also behind other uploads |

## Sick machines and full disks

| symptom | what the cluster does |
|---|---|
| silent, or refusing connections | The node is marked down. Its jobs resume elsewhere from their last save |
| a link is cut, or loses long messages | Both ends stay up, but share no job. If one is the leader, the other counts as down. A job also leaves a node that can't reach the disks it needs |
| `slow` threads, link or disk | Blocks may move, or copies go elsewhere. A link that delays or loses packets counts too. If only the link between two machines is slow, one of them is named |
| `slow`: mostly stalled, as when swapping | Jobs leave the node, unless they need it |
| `defective`: no memory | It gets no blocks |
| `defective`: a full disk | Its copies still count, and new ones go elsewhere |
| `defective`: a disk hangs or fails | Its copies stop counting, and are made again elsewhere. It keeps its files, and serves those it can read. Whatever needs its only copy waits, so `forget` the node if the disk is dead |
| one file's read or write hangs | After about 15 s the node's note names the file, and that piece is copied anew. Restart the node, or replace the disk |
| a computation hangs, or never starts | The job resumes elsewhere, and the node is `defective` for five minutes. Restart it to free that core and memory |
| a job's own code crashes the node | The node restarts itself, and the job avoids it. The third crash refuses the job |

**A failed check**

When one of a job's checks fails, the job leaves that machine if it can. If the check shows a flipped bit in memory, the job goes on from its last save. After a damaged message or a recomputed state that differs, its unfinished beats start again.
The result's `recoveries` name the node and the check.

| if the same work then | the outcome |
|---|---|
| passes without that machine | The machine is `barred`. All jobs leave it, and it gets no blocks, even after a restart. It still stores pieces, and may be a keeper. A job that fits only with it waits |
| passes on that machine | The job goes on, and nothing is barred |
| keeps failing | The job is refused, and nothing is barred |

Test a barred machine's memory and processor. Then lift the bar with `adhex cluster resume NAME`, or take the machine out. It may well be sound: one bit can flip in any memory, and a damaged message is blamed on its receiver.
At most a third of the machines are barred, or one of two. The leader's log names any further ones that failed.

**Disk space**

Free space with `adhex remove ID`: a result and its inputs stay until then. An input that no job uses is deleted after 5 minutes, which a node counts anew when it restarts.

Inputs, results and a fit's state are synced on two machines, and get a third copy in the background. Checkpoints have two copies.
After a loss, second copies are made again at once, and third ones at up to 16 MiB a second from each node. `adhex status` warns until all are back.
Each node also keeps re-reading its disk for damage, at up to 4 MB a second.

A node stops taking checkpoints when 1/8 of its space is left (at most 8 GiB), and other writes at 1/32 (at most 1 GiB). A present or former keeper also reserves 128 to 256 MB, plus twice the records' size. A node can start on a full disk.
When too few nodes have room, checkpoints are skipped, and other writes displace third copies or wait. A third copy is deleted only after two other machines have checked theirs. A job that waits for room deletes its checkpoints, but never its saved step.

## Keepers, backups and forks

**After a power cut,** or any restart of half the keepers or more:

1. Start all nodes. The cluster waits for **all** keepers.
2. If a keeper has lost its disk, start its machine as before, at the same address. If its machine is gone for good or was installed anew, start a node with the keeper's `--name` and an empty folder. A new machine that only has the keeper's address does not take its place, since the keeper may just be late.
3. If `adhex status` says `too much is lost`, restore a backup, or accept the loss.

Four keepers of five go on without the fifth after a minute, unless it had begun a `restore`. If two of the four have old disks, the last jobs may be missing until the fifth returns: see Forks.

- **`backup`** copies up to 2,097,152 records, and no arrays. A cluster's archive holds both.
- **`restore`** forgets every job submitted since the backup, and lists them. It keeps this node's list of nodes. This node must be serving the records, or most keepers must answer.
  If they are gone for good, first run `accept-loss` on a surviving keeper. If none survives, start nodes with their names and empty folders.
- **`accept-loss`** goes on from this node's copy of the records, which may lack the last jobs. It is refused if a reachable node has a later copy, or if this node has none and a keeper is silent.
  Use it only if the missing keepers are gone for good, or the records may fork.

Neither `restore` nor `accept-loss` deletes anything. The replaced records become a backup in `records/set-aside/`, on the keepers that `adhex status` names. A node that drains, or has notice, hands such backups to two others.
All jobs keep their arrays, and no input is freed until you `adhex remove` the ids that `status` lists as `forgotten`.

**Forks**

The records split into two versions if keepers start from old or empty disks while the up-to-date ones are off, or if you run `restore` or `accept-loss` while a keeper with later jobs is away.
Starting the cluster on the wrong folders splits them too, as does going back to an older release while two keepers of three are off.

When the two sides meet, **a node never gives up saved work, unless your `restore` or `accept-loss` knew of that work.** Saved work is a job's submission, progress, end or removal that reached two keepers.

| who saved work since the split | what happens |
|---|---|
| neither side | One joins the other |
| one side | The other joins it, and keeps its own records in `records/set-aside/`. A `restore` on the joining side is undone. If `adhex status` then says `too much is lost`, run `accept-loss` on the node that it names |
| both | They stay apart, and `adhex status` warns that `the records have forked`. Each side with enough keepers serves its own jobs. |

From 128 nodes on, the leader stores no other node's saves if others can, slow links and defects may show a few seconds later, and jobs use more of the spare memory.

**Rare cases**

| case | what to know |
|---|---|
| another port | Give `--hosts HOST:PORT`. The node is named `HOST-PORT`. It listens on all interfaces, unless its address is a loopback one |
| no bundle | Put etcd 3.4.14 or later on `PATH`, but not 3.5.0 to 3.5.2. Only 3.4 is known to work |
| no `--name` | The node takes the name in its data folder; else the one listed for this machine, unless that keeper has moved; else its host name and eight random digits |
| no `--address` | It takes the listed one; else the IP address from which it reaches the others, with the port of `dns` or of the first listed node. Behind a container's mapped port, give `--address` |
| how a keeper's machine is recognised | By `/etc/machine-id` and the hardware addresses of its network cards. A container has no card, and is recognised only until it is made anew. This matters only if the keeper's disk is lost, and `--name` settles it |
| the data folder is on tmpfs | Jobs get two thirds of the node's memory |
| the data folder is removed, renamed or unmounted | The node exits |
| a cluster made with one machine | Nothing counts as saved until a second joins. From then on it needs two, and running jobs start saving, at the latest after their beat. Only such a cluster can be drained back to one machine, and then saves nothing more |
| a cluster is down to one keeper, as just after `restore` | No result shows as `saved`, and `submit` waits. If that keeper loses its disk, run `accept-loss` on the keeper that left last, which has all that was saved |
| replacing the only listed node | First list others too, or the new node may start a cluster of its own |
| a forgotten node still shows in `status` | Unless it is listed, it goes when a new node takes its place |
| a cluster has started afresh | Nodes log the size of the old cluster's files. Delete those yourself |
| three quarters of the records are used | Only users who keep under 1,000 jobs and 6 MiB can submit |
| a node's limits | Each user gets 256 connections, 1,024 open calls, 2 GiB of unanswered requests, and 5,000 undelayed requests a second. A request may have 5 MiB, or 1,025 MiB for arrays |
| restoring a foreign or old backup | Another cluster's is refused. One of record format 1 or 2 may need `--assume-ours`. One from before the cluster started afresh needs that option, and a node with pieces or set-aside records of that time |
| `restore` or `accept-loss` is interrupted | Either nothing has changed, or the records restart as after a power cut, or when you repeat it. Of two at once, at most one takes effect |
| keepers are cut off during either command | Nothing is saved until those that it had reached are back or forgotten |
| arrays are missing after either command | A fit without its state starts again after 30 s. A job without an input waits for a copy, but is refused after 60 s if the replaced records show it as removed |

## Zones and Slurm

| if | then |
|---|---|
| there are only two zones | Everything is saved in both, but one has most of the keepers. If that one is lost, the cluster stops until you run `adhex records accept-loss` on a keeper in the other |
| two zones are up, and only one has a working keeper | Jobs, and requests about them, wait until the other has one. That takes about 10 s. If none of its nodes can run etcd, `adhex status` warns until you mend or drain them |
| only one zone is up | Jobs go on, and "saved" means on two of its machines |
| the disks of all zones but one are full | Running jobs compute on, but nothing is saved. Other jobs, results and submissions wait, and `adhex status` warns. Add a machine to a full zone, or drain the full nodes. Removing jobs works while a full zone still has a keeper |
| one of three zones is much smaller | It still gets a copy of every input and result, until its disks are full. `adhex status` then warns |
| two of three zones have one machine each | There are only three keepers |
| some nodes have no `--zone` | Together they count as one more zone |
| one machine's nodes name different zones | The node whose name sorts first decides |
| the notice is too short to copy everything | The node is lost as in a power cut. It copies first the arrays that no other machine has |
| fewer than two machines would stay | The node waits for new ones until its notice ends, and stays a keeper if it is one |
| you want a node to stop without a hand-over | Send SIGINT, as `cluster down` and `cluster restart-node` do |

| | what happens |
|---|---|
| the command is outside an allocation | it exits with 2 |
| `srun` fails, or no node starts | it exits with 1, and quotes the cause. It waits if Slurm's controller can't be reached |
| a node can't start, or starts a minute after the others | a warning says so, and the job runs without it |
| a machine or its node is lost | the job goes on with the others, and so do later commands. It needs two machines, or one and an archive |
| the machine that runs the script is lost | once Slurm has given it up, the nodes requeue the job, which goes on from the archive |
| the archive fails when the job is told to end | it exits with 3, and is not requeued |
| the notice comes before the nodes have started, or is too short | the job ends at its time limit, and is not requeued. Submit it again |
| the command is killed | the nodes end, and their folders are removed |
| `srun` or the whole allocation gets SIGKILL | the archive has what was last written. Slurm kills the nodes at once, so their folders `adhex-*` stay until the site empties its scratch |

## Archives

| what | when |
|---|---|
| the job and its inputs | At the start. `run` still needs your files, to recognise the job |
| a fit's iteration | After each. Some are skipped to keep the cost under 2% |
| the saved step of a long evaluation | Every 60 s, or `--archive-every SECONDS` (`archive_every=`), but no more often than the job saves. Never with `save_every = 0` |
| the current state | On SIGTERM, SIGHUP or Ctrl-C. `run` then says what the archive has, writes nothing to `--out`, and exits with 1 (with `--slurm`, 143 after SIGTERM) |
| the result | Before it is written to `--out` |

After a signal, the job needs a few seconds to reach a step that it can save, plus the time to write it. Ask your scheduler for that much notice. A second SIGTERM or Ctrl-C skips the write.

Many jobs can share an archive, since each has its own folder there. The folder holds the inputs and the last two states, and needs room for a third. A result replaces all states but a fit's last.
The result lists each resumption in `recoveries`, and its `seconds` include the earlier runs.

| the archive | what happens |
|---|---|
| can't be made or read at the start, or does not answer for 20 s | `run` ends with an error, and computes nothing |
| has a truncated, damaged or missing file | If the last state needs it, a warning names it, and the job resumes from the state before. The two states share no file |
| becomes full or read-only, or hangs | A warning says so. The job goes on, and tries the archive again at least every 30 s |
| is out of some nodes' reach | Others stand in for them, with a warning. A folder that only one of several machines sees counts as failing, unless the others had seen it and are down |
| fails when the job is told to end | Once it has failed for 20 s, `run` exits with 3, and writes a fit's last iteration to `OUT-preview`. A large write has not failed while small ones succeed, until it has been silent for 15 s and a second for each 256 KiB |
| is slow when a job is told to end | After 20 s, a finished job's result goes to `--out` without it. For a fit on its own nodes, `run` writes `OUT-preview`, and Python writes a folder that it logs. Both wait on, and remove that folder if the write succeeds |

**Rare cases**

| case | what happens |
|---|---|
| `--out` already has this result | It is left as it is, as is the file of `--timeline`. It is an error if an array is missing in the `--format` that you ask for, or has been damaged or changed |
| you upgrade adhex during a fit | The fit resumes from its last iteration, with a note, in a new folder of the archive. Its last bits then differ from an undisturbed run's. A finished fit starts again, as does one that a lasting cluster would refuse |
| two runs of one job use the archive at once | Both end with the same result |
| Python gets SIGTERM or SIGHUP | adhex catches it only on the main thread, and only if your program has no handler of its own |
| so many nodes die that the job loses its state | It takes the archive's, and goes on |
| a write was killed | Its files are removed later |
| `run --cluster` is killed | Its job is cancelled after 20 s, or a quarter of its run so far |

For monitoring, `adhex status --json` has `jobs_behind` and `seconds_behind` under `archive`, and `/metrics` has both too. A removed job counts as behind until it is freed, and a stopped fit may until it ends. All jobs count while the archive can't be read, and after a restore until they are compared with it.
For one job, see `archive` and `has` in `adhex status ID --json`. If that says `an earlier result`, the records are older than the archive, and a restore from it gives that result.

| the archive | what happens |
|---|---|
| can't be made or read by `cluster init` or `cluster up` | The command ends with an error |
| fails before the cluster's first job | No job is taken until it works, since it may hold an earlier cluster's jobs |
| later becomes full or read-only, or hangs | `adhex status` warns. Jobs go on, nodes may restart, and the archive catches up later. A job that needs a piece from it waits |
| is out of some nodes' reach, as without its mount | Others stand in for them, and `adhex status` warns |
| is no longer on the mount on which a node has seen it | That node counts as out of reach, whatever lies below the mount point. If the archive has left that mount for good, delete `archive-mount` in each node's data folder. Another server behind the same mount point needs no such step |
| is another folder on some nodes, such as an old copy below the mount point | `adhex status` warns. Each folder that two machines see, or that has this cluster's jobs, is kept up to date. A job counts as archived once all of them have it. A silent node's folder counts until that node is forgotten, so a new or upgraded archive waits for every node's answer |
| loses files, but keeps the folder `cluster` | They are written again from the nodes. The leader checks one job a second, and rests for an hour between rounds. Without its last `.head`, it counts as another folder |
| has a damaged pack | It is written again. The nodes read packs back weekly and under each new leader, at about 4 MB a second. They also read inputs and results after writing them |
| has a damaged file at a restore | The file is not used. A fit resumes from the iteration before. A job whose end can't be read comes back from its inputs. A damaged input or result is lost; `adhex rerun` computes such a result again |
| has later jobs than the cluster, as when all disks were set back to a snapshot | `adhex status` warns, and `submit` waits, since confirmed jobs are missing. Restore as above, or give the cluster an empty archive |
| is failing, emptied or taken away when the cluster restarts | Jobs go on, under ids that the archive can't have, even if all disks are old copies. If the archive turns out to have later jobs, it keeps them. `adhex status` lists them as forgotten, and a restore brings them back beside the new ones |
| has another cluster's jobs, or a cluster was restored from it elsewhere | `adhex status` warns, and counts all jobs as behind. This cluster changes nothing in it |

## Memory plans, the kernel and its checks

One planner (`protocol/checkpoint_planner`) chooses the segments and checkpoints within the nodes' memory and disks. The driver follows it, and the leader and `check` ask it what a driver would do.
It first plans for dense tapes and checkpoints. If those recompute more than once, it counts on sleeping tiles. With a checkpoint for each segment, each moment's tape needs room only beside the earlier checkpoints,
since the later ones have been dropped. With fewer, it takes the checkpoints' mean size if there are enough to sample the beat, and otherwise their size at each node's busiest moment.
A job that outgrows such a plan goes on from its save with a dense one.

A job's least memory (`protocol/footprint`) holds a dense run that does without all that only saves time. As memory grows short, blocks take turns to save (`worker/save_room`), gradients are saved whole and not as changes,
the kernel turns lean, and a dense run's ghosts go uncoded. A process keeps what it frees until it comes near its limit (`base/memory_ceiling`), so the plan counts only what is in use at one time.

A save holds every checkpoint that is still needed, the activation times and counts so far, and in reverse the adjoint and the partial gradient. Each checkpoint is written once, compressed without loss.
The driver orders a save at a point of the run (a *tick*) ahead of the fastest block, or in short beats fixes the ticks beforehand (`saves/fixed_saves`).

The reverse pass sums each element's derivatives in the cache, and keeps only two sums for each cell (`model/kernel/rings`). The tape has each step's voltage, and the gates are replayed from it.
A *lean* block keeps no coefficients either, and tapes only one state in four steps. It builds the rest in the cache, which takes longer and changes no bit. Its threads share only strips, since the seams between slabs take memory too.

Only tiles near the front are stepped, sent and saved. The first forward pass decides when each starts and stops, by the rule in `model/band`, and later passes replay that. An element conducts only
if all its corners are computed, so the matrix stays symmetric. A tile's owner decides eight steps ahead and tells its neighbours, and each message has a hash of those decisions, so a lost value never passes for a sleeping one.

A tile wakes while the cells beside it still rest exactly, and freezes once the front has kept its pace for long enough (`model/band/pace`). The run then has its dense twin's bits, which `model/band/equal_bits` checks.
A gradient that is far from a fit takes a narrower band, and `model/band/bound` estimates its error.
The tape and the reverse pass take only the band's *core* (`model/band/core`), with the states of the whole band. The adjoint at the core's edges tells what that loses, and counts against the same bound.

In a job that may sleep, values are rounded to a *grain*, a fixed smallest step, so that fewer bits need to be sent and saved (`model/grain`, `sweep/adjoint_grain`). The codecs of ghosts and saves then lose nothing, so no bit depends on them.

**A stepper**

An equation gives each block a `Stepper`, which takes it through rounds. Its `BlockState` packs, unpacks, adds and hashes the state and the adjoint along a route, so nothing in `sweep` knows where a value lies.
Its `Tape` holds the rounds that are recorded and not yet reversed.

Every loop that stores a value also XORs the old and the new one into that array's running parity. `sweep/guard` reads the arrays and compares, after a save is packed and at the end of a pass.
New code that writes to such an array must keep its parity, or every job fails that check. A new array belongs in `Stepper::guarded()`.

Between passes a block's arrays are its *registers* (`fit/register_file`). Each has a parity too, which is checked before a stage that read it reports anything, and at each save of a beat that has read it.
Small values that rest get a `model::Watched`, or belong in the seal of the driver's program or of its `SaveTracker`. Every such check must come before the next save that rests on its values, since the job goes on from its last save when one fails.

Whoever keeps a copy of the job takes its fingerprint, and compares before anything that it made counts. A number that is derived from the job and kept needs such a check too, so prefer to read it from the problem.

## The simulator's rules

A seed passes if all of these hold:

- Every job ends with the bits of its undisturbed run, in order, and within the bound on redone work.
- Whatever is recorded is synced on two machines at that instant, and a step stays so while it is shown as saved.
- While `status` warns of nothing, every result is on two machines.
- Later jobs pass a waiting one only so often, and no inputs take the room of a running job's result.
- No garbage is left, and no turn of an event loop counts over 0.5 s of work.

`Flips` in `test_sim` flips single bits in jobs with sleeping tiles on a simulated cluster. If a flip would have moved a result by over 1e-12, the job must end with its undisturbed digest.

    ADHEX_FLIPS=100-349 build/bin/test_sim --gtest_filter='Flips.InAny*'       # other jobs; prints a table by array
    build/bin/test_sim --gtest_filter='Flips.*' --gtest_also_run_disabled_tests  # in indices too, and anywhere in memory

**Many users**

Three scripts in `bench/` load a running cluster, and `--help` explains each. `many_users.py` counts the gradients of four users, `users_clock.py` times gradients from Python, and `soak.py` checks forty users' digests while a node dies every minute.
`bench/restart.py` times a restart with many kept jobs. `tests/audit/forty_users.py` makes its own cluster, on which forty users with uneven traffic meet kills, pauses and cuts. `ADHEX_SHARED_NODES=1000 test_node --gtest_filter='FortyUsers.*'` simulates the same.
