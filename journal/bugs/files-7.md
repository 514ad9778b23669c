# files-7: two doubts were not raised in a fit

**Found** by a model, in a review of the readers.

**How it showed.** A map with the wrong sign, and one with zeros round the stimulus on a clock from 40 ms, were fitted to false fields.

**Cause.** The site was moved to suit the data before the data were judged by the site. And any heap of earliest times near a stimulus was excused.

**Fix.** Direction and mirror are judged by the sites as the job gives them, also in a continued fit. A heap of earliest times is a mark if the next time comes over twice as late as a stimulus, an upstroke and the way there explain.

**Test.** The last two of `test_starts.py`, and the case `doubts_that_pass`.

**Cost.** A window that is paced from one side while the job's site lies on the other now raises `orientation`.
