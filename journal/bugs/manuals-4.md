# manuals-4: a title that describes a filter raises `clock`

**Found** by a model working as a tester. The fix of [public-3](public-3.md) caused it.

**How it showed.** Above a table with no times, `# 150 Hz low-pass` or `# smoothed over 5 ms` is doubted as a possible sampling. 0.4.0 took those files, and the changelog had no step.

**Cause.** Any figure of 100 Hz or more, or of 10 ms or less, may be the sampling, unless a known word comes just before it.

**Open.** The changelog now has the step. Excusing each line that mentions a filter was weighed, and not done: `1000 Hz, band-pass filtered` would then pass beside another interval, and that is a wrong answer which no fit absorbs.

**Test.** `files/title_with_a_filter_is_refused`.
