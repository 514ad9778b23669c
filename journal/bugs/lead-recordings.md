# Recordings of leads that were misread

A tester (a model) saved one simulated ECG in about a hundred ways. The clean file's loss is 0, so any other loss with exit code 0 is a misreading.

| what was given | loss | cause | now |
|---|---|---|---|
| `LA-RA` for the pair `RA-LA` | 2 | Names match apart from the order of their words. Only that of numbers counted, and the one test used `V2-V1` | refused |
| `Lead -aVR`, `aVR-`, `(-)aVR` | 0.2 | The check of signs had a matching of its own, which was stricter than the one that orders the traces | it compares the pairs that the real matching makes |
| `I_uV`, `# units: uV` | 0.5 | The matching passed over a part that all names share, and only brackets gave a unit | converted |
| `# fs = 500 Hz`, or the attribute `fs` | 0.54 | never read | refused unless it is the job's |
| an index of seconds, with fewer samples than leads | 0.54 | Only the longer edge of a DataFrame could be a clock | checked |
| `signals.names` beside a table with the same names in another order | 2 | The key replaced the names and left the positions | refused |

Times of 0, 1, 2, ... passed for a count of samples under any `trace_interval`. For signals they are ms now, since 1 kHz is their usual rate.
A column of times was refused, though most exports have one. Users would have dropped the only evidence of the rate, so it is read and checked.

Left as it was: pandas' row numbers from 3 on, after cutting out a beat, are no clock.

A fit whose first stage had no slope ended with "the loss is not finite". The first curvature was 0/0, and spoilt the move of 0 that begins the next stage.

Headings in capitals, as `I (UV)`, were taken as they stood, with a note. The case of a voltage no longer counts.

Three more were mended later. -9999 and -32768 counted as values. They can be true counts or microvolts, so the rule for times, which always drops them, would not do: they are missing only if they stand far from all other values.
`I_V` was read as mV, and is refused where the values could be volts. A lone `V1` passed for the pair `V1-V2`, since a lone trace need only share words with its receiver.
