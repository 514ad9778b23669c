# A manual that a newcomer can follow

## The problem
The manual had been shortened [twice](short-manual.md) by dropping subjects and reasons, and each fixed bug had then added a sentence. A model that reviewed 0.5.0 could not follow sentences such as this one:

> fits only with nodes that are down or have left since it came, or has not fitted since a `restore`

Without its known issues the manual had 38,710 words in 0.5.0, and 49,481 before this change (by `wc -w`, which counts a table's bars). It was to become clearer, gain a page on the adjoint, and be no longer than in 0.5.0.

## The options
| option | verdict |
|---|---|
| squeeze the sentences further | not tried again, since that is how the problem arose |
| split the three pages of over 4,000 words | it saves nothing, and code and tests name those pages |
| **state fewer rules, each in whole sentences** | chosen |

A rule stayed if a user chooses something by it: a key, a format, a size limit, or what to do after a fault. It left if only adhex acts on it, or if a message states it at the moment when it matters. So the verdict's thresholds, the readers' reasons for a refusal, and ten pages' "Rare cases" are now [in the journal](rules-and-rare-cases.md), as are [the older figures](earlier-fits.md).
Tables whose entries had grown into paragraphs became paragraphs.

| page | words before | after |
|---|---|---|
| files | 4,731 | 2,750 |
| operating | 4,706 | 2,950 |
| fitting | 4,316 | 2,500 |
| signals | 2,623 | 1,650 |
| promises | 2,149 | 2,180 |

The cost is that some true behaviour is no longer in the manual. Someone who wants to predict a refusal, and not just meet it, must read the journal.

## The figures
The figures of fits to times, of fits to electrograms, of error bars and of Niederer's benchmark were of 0.4.0 or older, so they were run again at 8b3b0c45, on the same seeds. Niederer's six times are unchanged to the digit. Of the 120 fits to times the same number hold, and one more says "Converged".

## One word for one thing
| word | it now means only | the other meaning is called |
|---|---|---|
| fit | adjusting fields to recordings | having the memory or the room |
| sample | another tissue that explains the recordings | a signal's value |
| records | the cluster's list of jobs | recordings |
| cell | a point of the grid | a table's entry, or a cell model |
| unit | of a measurement | a job's machines |
| line | of text | a history of the records; waiting |
| step | of time | an iteration |
| wall | of the heart, but for a fit's *false wall* | the grid's edge |
| lead | of an ECG | a pacing site |

Names that programs read, such as `sample-marks` and `place_in_line`, stay. So do the code's own words, which the architecture explains.

## What went wrong
- A script listed each name in backticks that the old pages had and the new ones lacked. The first draft had lost several keys and options, among them `archive_every=` and `gradient_norm`. They are back.
- The README's picture needed the ECG tutorial without the line that keeps it quick. Its intervals then held 67% of the true times, where the tested, shortened fit holds 99%. So the tutorial's test said little about a full fit's intervals. [The samples](intervals.md) were changed after that, and the full fit's intervals now hold 99%.
- No person has read the new pages. A model wrote them, and judged that they are clearer.
