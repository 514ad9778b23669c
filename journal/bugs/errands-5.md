# errands-5: an upgraded fit with too short a run stopped at once

**Found** before any release by a model working as a tester. From copies of one archive, 0.4.0 made 15 iterations, and the new program made none.

The cause, fix, test and cost are those of [pulls-4](pulls-4.md). The case is `upgrades/upgraded_fit_stops_at_once`.
