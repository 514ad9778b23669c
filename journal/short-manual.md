# A manual of 15 pages

## The problem
The manual had 32,000 words at dd6227b, and a page for each later feature took it to 46,000 in 41 pages (by `wc -w`, which counts a table's bars). A reader who
reviewed it found figures that disagreed, commit hashes, missed targets, and words of the code on users' pages, but no help in choosing a spacing.

## The options
| option | verdict |
|---|---|
| merge the pages as they are | keeps every word, and so every fault but the number of files |
| drop limits, formats and the lists of what is not covered | the only way that we saw to reach 16,000 words. Users can't find those anywhere else |
| **keep what a user or an operator acts on** | chosen. It leaves about 19,500 words |

What went is mostly the rules and constants of scheduling, failure detection, storage and saving. They change often, nobody can set them, and they stand in the code
beside the reasons in this journal. The rules of [the band](sleeping-tiles.md#the-rule), [the guard](records-guard.md#the-guard-step-by-step),
[sharing](sharing.md#the-rules), [the doubts](doubts.md#the-conditions-in-detail) and [screening](screening.md#the-test-in-detail) moved here whole, and so did [the past runs](earlier-runs.md).

## Keeping it true
Each tutorial used to be tested in a shell of its own, which hid that the first left `ADHEX_CLUSTER` on a stopped cluster. They now run in order in one.
The test of links ignored their anchors and the pages that comments name. The plot is drawn from the manual's own table, so the two have one source; working the
ratios out from the listed runs moved three of them by 0.1.
