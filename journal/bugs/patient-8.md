# patient-8: `--like` on a lone ectopic beat removed no wander

**Found** in 0.6.0 by a model that worked as a tester. Its first 400 ms were 58% off.

**Cause.** The baseline had knots only before the chosen beats, and one knot gives a constant.

**Fix.** If the commonest beats are more than the chosen ones, their baseline goes first. Any fixed time of one shape serves, since the chosen beats' own knots then remove the constant.

**Tests.** `test_a_lone_ectopic_beat_loses_its_wander` in `tests/python/test_ecg.py`, and the case `patients/lone_ectopic_keeps_its_wander`.
