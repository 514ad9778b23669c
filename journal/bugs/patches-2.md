# patches-2: a changed comment made another recording

**Found** by a model working as a tester.

**How it showed.** A recording with a changed comment, or with the unit stated that it had anyway, lost its fitted clock or gain.

**Cause.** Its hash held the text of its title and of its unit.

**Fix.** It holds neither. A recording's unit is found as for reading it, and recorded beside the hash as the factor that converts the values.

**Test.** `test_a_recording_is_known_by_its_values_and_what_their_unit_makes_of_them`, and `continued_jobs/comment_makes_another_recording`.

**Cost.** None.
