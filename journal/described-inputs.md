# The job describes an input that adhex does not understand

## The problem
Up to 0.5.0 the readers searched a file's free text for words that might mean a rate or a unit, and passed over the rest.
Each release added words, and each time models that tested it found the next ones. In 0.5.0 these gave a wrong answer with exit code 0:

| the file says | what happened |
|---|---|
| `fs = 1200` beside the array in a `.mat` or `.npz` | a scale of 0.69 for 1, "Converged" |
| `fs = 500` on the HDF5 file, and not on the dataset | 1.38 S/m for 0.3 |
| `# units: mikrovolt`; NWB's `conversion`; `SR`; `DeltaT=2` | values 1,000 or 5,000,000 times too large, or played twice as fast |
| Slicer's `# CoordinateSystem = LPS`, or `# units: cm` above points | electrodes on the far side of the heart |
| `meanAPD50.npy` | 137 ms for 150 |

The default was the fault: what was not recognised counted as harmless.

## Options
| option | outcome |
|---|---|
| Add the words that were found | Not built. Three releases had done that |
| Raise a doubt for unknown text | Not built. `accept` is for the whole job, and says nothing of the rate or the unit |
| Take `trace_interval` as the job's statement | Not built. Each failing job had one already |
| Refuse unknown text until the job gives the input's rate, unit, gain or frame | Chosen. A form that is missing now costs one line, and no answer |

## The design
- Every reader turns what stands beside the values into lines of one title (`arrays/statements`). So an attribute, a variable and a remark are judged by one function, and a form that works in one place works in all.
- `inputs/declaration` weighs those lines against the job's keys. One unknown line asks for all the keys of that kind of input, since it may qualify a known line, as "values x 1000" does under "units: mV".
- The refusal prints the values that adhex would have assumed. A user can paste them unread, so the message quotes the unknown text first.
- The table `{ data = ..., rate = ... }` is folded into options after the name when the job is parsed. Hashes, `continue_from`, `replace` and saved jobs know only names, and needed no change. No stored format changed.
- The key `unit` travels as `:in=`, because `:unit=` of 0.5.0 replaces the file's unit, and the new key is checked against it.
- LPS is never turned unasked. A mesh from Slicer lies in LPS too, and only the job knows where its grid came from.
- Any multiple of 5 from 20 to 95 in the name of a map of durations may be its level, whatever word precedes it.

## Names of traces
`receiver_order` guessed which of the receivers' columns were names: it knew timestamps, impedances, groups, rings and poles. That is gone.
Lists that match give the order. Any other lists on both sides need `order = "receivers"`. The price is that key for a table of receivers with a column such as `impedance`, beside traces with names that it lacks.
A final row of means is now found by its numbers, since `Moyenne` was in no list of words.

The guessing in `flags` and `point_rows` stays. A heading that they do not know raises a doubt, and no key could yet settle a single column or row.

## What failed on the way
- Every other variable of a file counted at first. That refused a map beside its raw movie, and `case.h5` with a mask in it. Matrices and long lists are now arrays in their own right. A calibration that is stored as a matrix was therefore not seen; see below.
- Every word of a file's name that is a unit counted at first, and `second_lat.nii` was taken for seconds. Only a few symbols, and other names than `second`, count now.
- `comment` and `long_name` were to be harmless keys. But "ECG in mikrovolt" can stand there, so their text is judged as a title is.

## Checks
`tests/signals/test_described_inputs.py` puts seeded random words into each place, for a recording, a map, electrodes and positions.
Each must be refused even with every doubt accepted, and must give the clean loss with the printed line.

With 87 respellings of two clean tables, none is misread. Six that 0.5.0 read now need a description: titles such as "Tusodu report" or "Source: Nalago", an upper row of headings, and the unit "M V".

The readers were meant to shrink, and did not. About 900 lines went, and about 1,440 came: the two new parts, and the code that looks at a file's other variables in three formats.

## What a second tester found
A model that had written none of this tried about 150 files. These gave a wrong loss with no refusal:

| the file | why it passed | now |
|---|---|---|
| MATLAB 7.3 with `leads` as a cell array in another order; a struct or a pickled dict called `header` | A variable that was not read became the line `leads = ...`, which is a title of plain words | Cells of text are read. Any other unread variable is unknown under every name |
| a calibration of 12 x 2 numbers, a matrix `t`, or `gain/data` beside `ecg/data` | They counted as other arrays | They count by their shape, their name or their fewer axes |
| `ecg_microvolts.npy`, `ecg_fs500.npy`, an only member `ecg_uV`, a Series `V1_counts` | Only single symbols in the name that the job gave were heard | The array's own name and spelled units count |
| the title `Voltage/V` | `V` is also a plain word | It is unknown |
| a row of `4.88` under the header; a last row of medians or maxima | Only large whole numbers, and only means and sums, were looked for | They are found by their numbers |

The printed line was a trap too. It quoted only the first unknown line, and proposed `gain = 1` for a file that said `gain = 200`.
It now quotes eight, and has `"?"` for a key of which an unknown line speaks. Proposing 200 was no option, since WFDB divides by its gain and NWB multiplies.

## The three wrong answers that were left
| it passed | why | now |
|---|---|---|
| a printed line, pasted unread under "Alle Werte in uV" | The line proposed a value unless a regular expression saw that key in the unknown text. That was the old guessing again | Every missing key is `"?"`, and the expressions are gone. The defaults stand in a sentence before the line |
| `ecg_counts.npy`, or any name over microvolts | A free word can't be refused, since names hold patients and dates | The numbers are heard: whole numbers above 10 mV, or any above 200 mV. A fitted or given `signal_gain` makes up for the size, so those jobs need no key |
| an ECG in volts | A small sheet's ECG is as small in mV | A doubt after the run, if the residual is over 100 times the recording |
| `ecg_2ms.npy`, `lat_500Hz.npy`, `lat_frames.npy` | Only rates were heard in names, and only for waveforms | A name's hints are statements like any other. A time of over 10 ms is a length, as in `ecg_400ms` |
| a column `fs` among points | Only columns of units and frames were statements | So is any column under a statement's key, and any with one figure throughout |
| `# patient: uV` | The form was harmless whatever its value | A value that is a unit or a rate makes it unknown |
| a row of gains of the traces' size | Two rules looked for large whole numbers, and for one figure | One rule: the step from the row dwarfs the next eight, in over three quarters of the traces |
| a calibration of 12 x 6 numbers | The limit was 4 for each trace | It is 256, as for lists, and in any number of axes. For up to five traces it stays 4: a wider limit refused lists of points beside any 5 x 5 matrix |

Not built:
- A map of whole numbers under a free name could count frames. But CARTO and 1 kHz cameras give whole ms, so that would refuse the commonest sound map.
- A residual near 1 shows a recording that is 1,000 times too large. But a poor guess passes through 1 too, and an optimiser in Python would be stopped at random. So microvolts under 200 with decimals, under a free name, are not noticed.

The word lists of `flags`, `point_rows`, `name_matches`, `spellings` and `lead_signs` were read again, to be deleted. They are of two kinds.
One kind only refuses, as for a column `status` or a lead `-aVR`; without it those files would be misread. The other accepts a form that the manual of 0.5.0 allows, such as names from two columns; without it sound jobs would be refused.
No list was found whose gap gives a wrong answer and whose removal would close it, so they stay, and the readers did not shrink.
