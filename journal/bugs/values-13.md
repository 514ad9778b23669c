# values-13: `to-grid` paced the far side of a gap

**Found** by a model that tested the clients' answers.

**How it showed.** On a U with a gap of 0.8 mm, the other tip was activated at 6 ms for 150.

**Cause.** A stimulus took all cells within a straight distance.

**Fix.** It takes only those that nearby tissue joins to its nodes. A lone site whose sphere would cross a gap becomes such a region, and `to-grid` says so.

**Test.** `test_a_beat_starts_only_on_its_own_side_of_a_gap`, and the case `listed_nodes_pace_across_a_gap`.

**Cost and what is left.** A fit does not move such a site.
