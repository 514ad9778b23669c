# Distant electrodes lend no nearness

## The problem
Unfiltered ECG fits of scarred sheets had [18% of their cells false with a trust over 0.25](recorders-filter.md). A cell is false if it is over 20% off.

That figure alone is no wrong answer. The manual says that up to 0.5 only a path's delay is known, and the report greys such cells. But the manual also says that an ECG gives no more than 0.5, and that was untrue.

We fitted the sheets of `bench/fit_rivals.py ecg` with no filter, and chose their kind: scars on seeds 9100 to 9111, and uniform tissue on 9200 to 9203. They have 6 to 12 electrodes, 15 to 40 mm above them. All 16 said "Converged". The scars came out 1.7 times too high in the median, and one was missed altogether. Their median trust was 0.48, and that of the other cells 0.46.

In 7 of the 12 scarred fits, 2 to 14% of the cells were false with a trust of 0.5 to 0.525. The report coloured those as trusted. They were off by a factor of 1.6 in the median, and by 2.6 at worst.

## The cause
[The trust](trust.md) is seen x (1 + near) / 2. A clean ECG sees nearly all, so that is all but 0.5. [A distant electrode counts for little](earned-trust.md), but never for nothing, and a nearness of 0.05 lifted the product over the report's limit. The tests allowed an ECG 0.55 to 0.85, so none noticed.

## Options
| option | verdict |
|---|---|
| the report greys up to 0.55 | Scripts read the array, and the manual's limit would stay untrue. Not built |
| no trust at all from an ECG | It would no longer say which paths' delays are known, or that a check has failed. Not built |
| **a tenth of a point within reach is taken off each beat's electrodes** | Chosen |

The tenth is about twice what 12 electrodes are worth at 15 mm, on seeds 9300 to 9303. Only the nearness loses it. The weights that tell several fields apart keep it, and regions have a limit of their own.

## The measure
| | before | after |
|---|---|---|
| the 12 scarred fits with false cells at 0.5 or more | 7 | 0 |
| 8 more, on the new seeds 9400 to 9407 | 4 | 0 |
| the highest trust in all 28 fits, with the uniform 9410 to 9413 | 0.530 | 0.499 |
| the 12 fits' cells that are false with over 0.25 | 18% | 18% |
| the first 4 uniform sheets' cells with over 0.25 | 79% | 77% |
| the same with 0.5 or more | 18% | 0 |

The last row is the price. Those cells were right, but the fit of seed 9105 is nearly as flat, had the same trust, and missed its scar. No verdict changed in the 28 fits, and no bit of the first 16 fields.

With 12 electrodes in a grid above four scarred sheets:

| height | median trust before | after | cells at 0.5 or more before | after | false cells |
|---|---|---|---|---|---|
| 2 mm | 0.861 | 0.855 | 99% | 99% | 12% |
| 7 mm | 0.66 | 0.61 | 99% | 98% | 14% |
| 10 mm | 0.59 | 0.51 | 97% | 75% | 14% |
| 15 mm | 0.53 | 0.49 | 83% | 0 | 18% |

## What is left
- Near electrodes find each scar, but 12% of the cells are still false and trusted. The scars are 1.1 to 1.3 times too high, their edges are blurred, and some are joined to each other or to the sheet's edge. We take that to be the regulariser's work, and did not test it. The trust speaks of a patch and a factor of 1.6, and the manual now says that edges are blurred.
- Electrograms turn into an ECG gradually. Nine electrodes 15 mm above a strip of 24 x 10 mm still give 0.504, and at 20 mm they give 0.499. Above a slab 6 mm thick, the highest is 0.52 from 10 mm and 0.49 from 20 mm, where it was 0.59 and 0.52.
- The check of slow rims reads only cells with a trust over 0.5. So it never fails a fit to an ECG alone now, where before that depended on the faint nearness.
