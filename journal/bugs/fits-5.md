# fits-5, hints-2: a true site was thrown out of the grid

**Found** by models: a review of the fits, and a tester who followed up its leads.

**How it showed.** A site that was given rightly, near a wall and a scar or a line of block, ended up to 45 mm outside. The field was false, and some verdicts said "Converged".

**Cause.** Before any simulation, a cone in uniform tissue overruled the user.

**Fix.** The cone only proposes. The fit searches from the site and from outside, each with its own points, and the front enters only if its loss is 2% lower (`fit/starts`, `driver/program_starts`).
The best search so far is saved beside the one under way, and is what a preview and `stop` give. A continued fit tries both again, the earlier winner first.

On 160 scarred sheets that were drawn to mislead the cone, with maps or 200 electrodes and noise of 0.05 to 0.5 ms:

| where the cone proposed a front | sheets | kept inside |
|---|---|---|
| the site is truly inside | 42 | 42 |
| it is 2 to 5.5 mm outside | 30 | 7 |

Five of those seven were run with 0.2.0 too. Their fields' errors were 0.08 to 0.15, against 0.08 to 0.22 there.

**Wrong guess.** At first each beat chose by its own misfit in the first two searches. But a front that truly enters and is held inside spoils the fields for every beat, so all chose to enter.
Now the best mix is also tried with one beat more inside, and one less.

**Test.** `test_starts.py`, `starts_test.cpp`, and `Starts` in `sources_test.cpp`, which crashes after every save and compares with a fit from the winning start alone.

**Cost.** Such a fit takes two searches, and three or more with several such beats. It uploads their recordings twice. An entering sphere under three cells now keeps its charge too, since both starts share one amplitude.

**Left.** A search of 6 iterations chose wrongly where one of 12 did not. The verdict says so if the winner was still gaining. The sites of one beat all enter or all stay.
