# The median beat of an exported ECG

## The problem
A job took only one cut beat with exactly its leads. WFDB, DICOM, and 8 or 15 leads were refused. An uncut strip of 10 s passed, though its start had no QRS complex.

## Options
| question | options | choice |
|---|---|---|
| reading tables | pandas; the job's own reader | The job's reader, so that a title, a unit or a clock means the same in both. It learned clocks such as `0:00.001` for this |
| finding beats | NeuroKit2; SciPy's filters and `find_peaks` | SciPy, on all leads together. NeuroKit2 was not tried: its detectors take one lead, and ectopic beats must be told by their shape in all |
| wander | a high-pass filter; a spline through the level before each beat | The spline. A high-pass bends the ST segment, and a fit would have to imitate it |
| absent leads of eight | derive the four; leave them out | Leave them out, since they add no information. A job now counts absent leads as not recorded |
| spare columns in a job | drop any; drop only standard leads | Only standard leads. A column `Zeit` may be a clock at another rate |
| where the table starts | before the complex; at its onset | At the onset, so that a job with no `signal_offset` is nearly right. A fit searches both ways |
| bigeminy | the commonest shape alone | Of shapes that are about as common, the one after the longer pause. Otherwise the strip's first beat would decide |

## Checks
`tests/python/test_ecg.py` plants beats in strips of 10 s at 500 Hz, with 0.85 mV of wander, mains, noise, a causal filter of 40 Hz and two ectopic beats.
The median is within 4% of the filtered beat over 400 ms. Its onset is 0 to 8 ms after the unfiltered beat's. In bigeminy the spline has a knot only every 1.7 s: the complex is within 6%, but the whole beat was 15% off.
A sheet's ECG went through such a strip, and a fit with no further key found its one conductivity to 5%, from a guess 38% too high.

Harder strips, with four seeds each, found three faults. Hum of 0.3 mV, or one lead of pure noise, put the onset 50 to 100 ms early, since no stretch was quiet. A pacemaker's spike stayed in the beat, and was 45% of it. At 170 beats a minute every second beat was missed.
Hum is now notched where the spectrum shows it, spikes are bridged, and such a lead is left out. Rates of 32 to 150 a minute, irregular beats, wide beats, 128 Hz to 4 kHz and a lead's jump gave onsets within 2 ms.

The other sample records of wfdb-python, mostly from bedside monitors, found three more. A tall T wave was taken for the commonest beat, and is now told by its slope. Leads with several samples in a frame were averaged down to the frame's rate. One lead that was mostly missing left no whole beat.

| record | beats taken | scatter | seconds |
|---|---|---|---|
| PTB's `s0010_re` (Bousseljot and others), 38 s of 15 leads at 1 kHz | 52 of 52 | 21 uV | 2.1 |
| pydicom's sample, 10 s of 12 leads | 10 of 10 | 18 uV | 1.8 |
| MIT-BIH's 100 (Moody and Mark), 600 s of one lead at 360 Hz | 678 of 742 | 55 uV | 2.7 |
| `s0010_re` repeated to 600 s | 812 | | 9.4, in 0.67 GB |

Each time is one run on three shared cores, and about 1.5 s of it is imports. In all three plots the onset lay at the foot of the complex; no annotation was compared.
With one noisy lead, 9% of the beats were left out as unlike the others, which costs a median nothing.

## A second model's attempts to break it
| strip | what came out, with exit code 0 | now |
|---|---|---|
| aVR, aVL or aVF inverted, or two of them exchanged | those leads as they were, since only I + III = II was checked | All limb leads must be sums of two, to a fifth of a typical one |
| a heading `V1 (x0.5)` or `V1 (inverted)` | The brackets were dropped | refused, unless all leads have the same |
| volts with no unit; or 20 times too large | a beat of 0.004 or of 82 mV | refused |
| a lead that is 0 for two thirds of the strip | a median of 0 in that lead | One value for over 2 s is a gap |
| DICOM with its two filter frequencies exchanged, leads in two groups, or a delayed channel | a low-pass of 0.05 Hz; six leads and no note; a lead 20 ms early | the higher frequency; a note; refused |
| clipped peaks | the clipped beat, 10% off | The lead is left out |
| hum with 120 and 180 Hz | an onset 14 ms late | Harmonics are notched too: 1 ms |
| a complex of 220 ms that is steepest at its end | an onset on its level top, 145 ms late | A quiet stretch must also be near the beat's median: 5 to 10 ms |

That last rule needs a beat that is mostly at rest, so it is used only below 120 beats a minute. Up to 125 it moved no onset under an ST elevation of half the complex, or with low voltages and tall T waves. At 143 it put four of six such onsets over 80 ms early. The real records' onsets moved by at most 1 ms.
A pacemaker's spike behind a low-pass of 40 or 150 Hz was too blunt to be bridged. It became the onset, and was 9 to 19% of the beat.

## Blunt spikes, fast wide complexes and exchanged electrodes
The limits below were chosen on 52 real records of twelve leads: the two above, and 50 of the PhysioNet Challenge of 2021 (Reyna and others). None is paced, so all spikes were planted. No record was held back, so the counts flatter the limits.

**Spikes.** A pulse's contrast is its slopes against the change of slope in its flanks, in the median beat.

| try | what was seen |
|---|---|
| The contrast alone | Real R waves reach 12 in twelve leads, and spikes start at 4 |
| The flanks against the chord across the pulse, and a complex must follow | Real pulses stay under 3. In one lead they reach 16, so about 1 in 8 strips of one or two leads now needs an option |
| A cubic bridge, along the spike's direction in the leads | Good at 150 Hz. Behind 40 Hz run both ways, the ringing of 12 mV left 16 to 51% |
| Subtract the best of 320 Butterworth responses first: chosen | At most 9% there. Fitting it to the main lobe, or on a quintic, raised the mean error from 6% to 8 or 9% |
| Once a beat is paced, remove every clear pulse | It removed a narrow R wave. A second spike must now be as narrow as the first |

On the tests' wide beat, five filters and spikes of 0.5 to 15 mV, from one or two leads, leave under 5%. Real sinus complexes are far steeper than paced ones, and so are harder. In 13 of them, 150 Hz left at most 7%. With 40 Hz, a spike 30 ms before the complex left at most 11%, and one 12 ms before it up to 20%, with the onset up to 24 ms early.
A tail of 1 to 5% of a spike of 15 mV still gave 40 to 77%. It lies along the spike's direction, but shows alone for too short a time to be continued under the complex.
So it is refused. On 24 planted strips with a spike 40 ms early, the step along the spike was 0.03 to 0.16 of the complex wherever the beat was over 5% off, and at most 0.009 with no tail. The step across it was at most 0.005.
With the spike 10 ms early, the complex's own start gives up to 0.08, so most such tails still pass. They put the beat at most 19% off.

**Onsets.** A fast beat has no sure level of rest, and a level top looks like a baseline after a T wave. The real records swing by at most 0.26 of their complex in the 160 ms before it. So a swing of over 0.2 must be slow, low, and from a level that the complex comes back to, or else the onset is asked for.
Three level-topped shapes are refused at cycles of 320 to 480 ms, and are right from 510. Narrow beats, also with a raised ST segment or a tall T wave, are within 8 ms down to 320. A first wave of a fifth of the complex is still cut off below 510 ms, by 141 ms.

**Electrodes.** Each single fault of the chest leads is undone in turn, and the gain in smoothness is taken. The real records gain at most 1.9. Of 1,500 beats of random dipoles, six gained over 4.5, four of them by inverting V1, which is therefore not tried. The others reached 5.4.

| least gain | planted faults refused | sound random beats refused |
|---|---|---|
| 3 | 63% | about 25 |
| 4 | 49% | 7 |
| 6: chosen | 32% | none, without V1 |

Lead I against V6 can't show exchanged arms alone, since they are opposite in many paced beats. With the P wave as well, 20 of 52 exchanges are found. The smallest of I, II and III is at least 0.17 of the largest in the real records, and the limit for a leg's electrode is 0.04.
None of the 52 is refused in twelve leads. Two bedside records of few leads now need an option.

## Spikes by a model, and onsets by the course between beats
`bench/ecg_strips.py` plants faults in random strips, behind 13 forms of filter from 35 to 250 Hz. Its hearts are simulated fronts, or the real beats of LUDB (Kalyakulina and others, 2020). The limits were chosen on seeds under 400 and LUDB's even records. The table is of seeds from 10,000 and the odd records, with 400 faulty and 400 sound strips of each kind. The exchanged electrodes have [their own entry](exchanged-electrodes.md).

| of 400 | spikes, before | now | first waves, before | now |
|---|---|---|---|---|
| faulty: right, at most after `--paced` | 322 | 371 | 82 | 231 |
| faulty: refused, or asked for `--onset` | 29 | 15 | 175 | 147 |
| faulty: a wrong onset | 22 | 9 | 134 | 13 |
| faulty: over 10% off | 27 | 5 | 9 | 9 |
| sound: asked for an option | 15 | 19 | 33 | 22 |
| sound: wrong | 1 | 1 | 3 | 2 |

Of 250 real records, four were refused before, and five are now. One of those five used to lose a real notch as a spike, with no word. All ten paced ones now give a beat; in one, whose recorder holds a level for 25 ms, about 7% of that stays. The onsets lie a median of 12 ms after the cardiologists' second earliest lead, as before.

**Parting spike and heart.** These are 144 medians whose spikes were all found.

| try | mean error | over 10% off |
|---|---|---|
| a filter's response and a bridge, as before | 6.8% | 19 |
| an impulse with a tail, under a Gaussian process for the heart | 2.1% | 5 |
| with windowed sincs among the forms | 1.8% | 4 |
| a first guess from a plain fit to the bends | 2.1% | 7 |
| the bridge as first guess, and a free blur: chosen | 2.0% | 5, of which 4 are refused |

The process's widths hardly matter: halving them gave 2.0 to 2.1%. Without the blur, a digital filter at 500 Hz passed for a tail, and left a bump that moved the onset. The fit's own doubt misses a tail under a steep complex, since the guess of the heart takes it up; so two fifths of such a tail count as doubt. The bench's filters are of the families that the model has.

**Finding spikes.** Ringing and tails spoil a spike's contrast. But a spike's model leaves under 3.5% of its bends, and over 14% of a real complex's in twelve leads. That test comes first now. A lone, narrow R wave can leave as little as 3%, and four such strips were refused; so a pulse as wide as an R wave must now leave under 2.5%. The table counts those four as refused. Most of the wrong onsets that are left lie at the foot of a spike of a tenth of the complex, behind 35 or 40 Hz, which is just like a Q wave.

**Onsets.** The old rules knew rest only as the median of a slow beat. Now a level is doubted if the leads have not been there since the last complex, or came to it from a long pause. A wave of over 0.3 mV that starts from rest after a T wave is the complex's own. A lower one may be the atria's, so the onset is asked for.
- **Wrong guess: that the ST segment gives the level of rest.** Alone, that asked about 27 of 144 real records, whose atria shift the PR and ST segments alike.
- **Wrong guess: that any removed pulse is a stimulus.** Noise in a real flutter then put the onset 98 ms early.
- The first waves that are still cut off mostly begin before the last T wave has ended. The leads then never rest, and a T wave with a longer fall gives the same strip. The beats that are over 10% off have the right onset, but their baseline lies on that T wave.

## One thread
Separating spikes from the heart inverts many small matrices. We had tried it only with one thread for BLAS. With the default of 32, on a busy machine, the tests of paced strips ran for over half an hour. The command now limits BLAS to one thread.

## Leads that disagree, and tall T waves
The limits were chosen on the 250 real records above, with none held back.

**Leads.** A lead's activity is the envelope of its slopes, capped at its own typical peak. In 247 records each lead correlates with some other one by over 0.7, and limb and chest leads always by over 0.9. With the chest leads taken from another time, the best pair has under 0.41 in nine of ten. Leads over 0.6 are joined into groups.
One record lost a lead to this rule, whose artefacts had cost it three beats. A flicker in place of a chest lead was left out in 123 of 123, and 114 of 123 records that were cut into two times were refused for that cause.

**Humps.** The root of the slopes' energy over that of their change is a time that no gain alters. Real complexes have 9 ms in the median and 19.6 at most, and T waves 26. We first divided the detector's activity by the sixth power of whatever exceeds 18 ms. That changed no real record, but hid planted complexes of 150 ms and more: see [wards-1](bugs/wards-1.md). Now a blunt peak is dropped only by its place among the others.
On 200 planted strips with T at 0.6 to 3 times R, 141 were right in 0.6.0, 198 with the weight, and all are now. No real record's beat changed.
