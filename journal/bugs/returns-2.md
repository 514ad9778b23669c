# returns-2: a continued fit gave an unchanged beat another's site

**Found** by a model that tested the fixes of duties-6 and headings-11.

**How it showed.** Two beats had one guessed centre, and the continued job corrected only the first. The second was pinned at the first's fitted site.

**Cause.** The fix of headings-11 moved a beat into one that still had its own earlier centres.

**Fix.** Such a beat keeps its own.

**Test.** The case `beat_takes_the_site_of_another`, which always runs.
