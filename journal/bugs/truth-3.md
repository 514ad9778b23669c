# truth-3: a second site that the job did not give became trusted fast tissue

**Found** by a model working as a tester.

**How it showed.** A second site fired 3 ms before the front reached it. 15% of a uniform sheet was false and trusted, at up to 2.7 times the truth, with "Converged".

**Cause.** Such a site leaves a plateau in the map and no minimum, so none is found. A patch of very fast tissue explains the plateau to within the noise of 200 points.

**Fix.** A check, `driver/phases/fast_patches`. Tissue that conducts over 1.6 times as well as the guess, the mean and the 5 mm round it has half its trust if it is at most a quarter of all, and so have about 3 mm round it. The verdict names the rival. The case's worse draw has 3% of false, trusted cells, at most 1.27 times the truth, and 45% of its cells stay trusted. Without the third condition, the peaks of 3 of 4 smooth random fields lost half their trust; with it, none of 8 did.

**Not done.** The fit does not find the site, so its field keeps the patch. The tester showed that a second search with a site in the patch's middle halves the loss. A job's sources are fixed when it is settled, so that search would need a spare source in every fit.

**Test.** `test_a_site_that_the_job_lacks_leaves_no_trusted_fast_tissue`, and the case `missed_second_site_becomes_fast_tissue`.

**Cost.** A patch that truly is that fast, and that the guess lacks, has half its trust too. It keeps its verdict. The check takes one narrow blur, and two wide ones if it finds fast cells.
