# The simulation passes through the recorder's filter

**The problem.** A low-pass rounds a QRS off as slow tissue would. [The first check](rival-explanations.md) looked for a filter's traces in the finished fit, and then took its trust. It could only refuse, though nearly every clinical ECG is filtered. And noise hid a causal filter from it: in the case `signals/filter_hides_in_a_noisy_ecg`, 95% of a uniform sheet was over 20% off, with "Converged".

## The filter
It is a digital Butterworth filter on the sampled signals, in the loss, beside the delay. One block holds a beat's signals, so no bit depends on the nodes. A row starts at rest on its first value. That is an affine step of rank one, whose transpose is one sum. It matches SciPy's to 1e-8.

What the job leaves open is found at each evaluation, as the gain is, so it adds nothing to the gradient. For each of six forms (orders 1, 2 and 4, causal or not), Gauss-Newton moves the cutoff and the offset. The offset counts with the filter's own delay, which parts the two. Nested golden sections would have taken about 1,600 filterings for each form, and this takes about 15.

**The gradient needs the very best cutoff,** since it holds the cutoff fixed. At first the descent was Gauss and Newton's alone, which crawls where residuals are large. In a tester's 55 random jobs, a fitted cutoff left 9 gradients 1e-6 to 2e-3 from finite differences,
and in a run of three samples the offset ran off to 1e9 ms. Newton's steps on the misfit now finish the descent, and no step delays by more than the run. That leaves about 1e-8, and 3e-5 in one run of three samples.

## Which search has it open
These are 70 random sheets, half of them filtered at 25 to 100 Hz by Butterworth, Bessel, FIR or a running mean, with a noise of 0.5 to 3% of the peak. The error is the RMS of the field's logarithm over the truth.

| option | outcome |
|---|---|
| Open in every fit's only search, with the offset held | **Wrong guess.** Smoothed signals show nothing of a filter but its delay. So the search took a causal one as a free delay, and kept it: three of eight sound fits ended with such a filter, and one residual doubled |
| The same, but closed while the signals are smoothed, and with a free offset | Two of 18 filtered sheets fell into slow tissue on an early clock, with errors of 0.49 and 0.63 for 0.01 and 0.03 |
| One search for causal filters and one for the others | Each was right for its own kind. It takes a search more |
| **Always open, and the offset free while the signals are smoothed** | All 18 ended within 31 variances of the best of seven searches, and no uniform sheet was over 0.12 off. Chosen |

A sound fit should keep its bits and its time. So the first search has no filter, and the best filter is then tried on its signals. The fields have taken up most of a true one, but the regulariser holds them back. In 17 sound fits no filter lowered the misfit at all. In 14 filtered ones the best saved 9 to 514 variances, but for one with 0.5, whose pinned site had a delay of 16 ms to make up. So any saving over 0.25 starts the search, and a false start costs only time.

This replaced `fit/low_pass`, with its two tests and nine limits.

## On new seeds
These are from `bench/fit_rivals.py ecg --seeds 2000 2079`, with 40 fits of each kind.

| | before | with the search |
|---|---|---|
| filtered: named, or found | 32 | 39 |
| filtered uniform sheets with over 5% of their cells false, of 30 | 26, of which 6 had trust | 3, of which 1 had trust |
| sound: "Converged"; true and trusted cells; million cell-steps | 39; 0.882; 250 | 39; 0.882; 254 |

Those three showed two faults of the contest, and are right since. False tissue can match a filter more closely than the filter does, at twice the loss, so the lower loss wins too. And slow tissue on an early clock can make up for a form that the six lack, so another clock must also earn its margin in the loss.

Later seeds were worse: 4 of 22 uniform sheets from seed 3000, and 1 of 9 from seed 4000, ended with the wrong form or clock. Three of the five had a given offset. Separate searches for causal filters and the others should cure those.

**Tried, and undone** (the commit "End a search for another clock once it has come to the first one's"). Ending that search after eight unsmoothed iterations on the first one's clock kept the bits of ten sound fits, but saved only 3% of their work. Most of it lies in the smoothed stages.

**Left.** A high-pass is never looked for. A filter that the recorder ran at a higher rate, before it thinned the samples, is matched only roughly, since the simulation is sampled first. The cutoff has no error bar, and the trust takes it as fitted.

## The forms apart
A descent keeps the form that it first took. So zero-phase and causal filters now have a search each, and another on a free clock. That made two of those five sheets right. In two more, the best search and one on another clock ended within 6% in loss, with fields 18 and 42% apart. A rival within 15% now takes the trust of the cells that it disputes. A filtered fit takes about 1.7 times the cell-steps.

**Wrong guess: that would be all.** The fifth sheet stayed wrong, and so did 2 of 15 new ones from seed 5000. All three had passed `filtfilt` of order 3 or 4 at 25 Hz, and the wrong field has the lowest loss that any search found. Such a filter rings from before the run. So a found zero-phase filter under 10 Hz for each order leaves the speed no trust. That limit was set on these three, and no later seed has tested it.

**A stated cutoff has the same fault.** With only `low_pass = 40` given, 2 of 15 strips took the wrong form, and were 7 ms off. They now get the same searches, and both are right.

## Steep filters, on new seeds
`bench/fit_rivals.py steep` filters at 20 to 45 Hz, by Butterworth, Chebyshev and elliptic forms of orders 3 to 8, by sharp sincs, and by Savitzky and Golay's. A fit counts as wrong if its median conductivity is over 20% off, and as trusted if over 5% of its cells are false with a trust over 0.25.

**The limit of 10 Hz for each order did not hold.** Of 92 fits from seed 6000, 11 were wrong and trusted; so were 2 of 67 with the older filters, from seed 7000.

| fits | cause | cure |
|---|---|---|
| 6 | A causal filter of a high order delays by 15 to 30 ms. Slow tissue took up all of it, so no filter lowered the misfit, and none was tried. The conductivity was up to seven times too low | A causal search is also made if the regulariser costs over 9 variances. That made four right, and a fifth untrusted |
| one of those | The order 4 found the level, but left a quarter of the cells false | Causal forms include the order 8 |
| 3 | A sharp zero-phase filter was found as one of order 2, at 22 to 30 Hz | The limit is at least 35 Hz |
| 2 | Scarred sheets, with a found filter of 40 and 52 Hz | None |

The sixth still trusts a wrong speed: its run ends at the recorded complex's peak. The first trigger was a regulariser of over 3% of the misfit. That fired on sound fits to smoothed signals, whose misfit is small.

| | before, from seed 6000 | now, from seed 8000 |
|---|---|---|
| filtered fits | 92 | 91, of which 37 had the first trigger |
| wrong | 21 | 13 |
| wrong and trusted | 11 | 1 |
| right, but with no trust by the limit | 9 | 31 |

That one had a sinc of 20 Hz, found as 36 Hz. A higher limit would take the trust of the commonest filter, at 40 Hz. The last row is the price: a filter that low is as wide as these sheets' complexes, and stating it gives the trust back.
Sixty sound fits kept their verdicts and trusted cells. The 47 uniform ones kept their work, and the 13 scarred ones take 1.46 times the cell-steps. Those have 18% of their cells false with a trust over 0.25, with or without this change.
