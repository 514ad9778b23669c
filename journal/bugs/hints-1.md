# hints-1: `held_out_rms` left out the points that were predicted worst

**Found** by a model that followed up other reviews' leads.

**How it showed.** With a scar in a held-out patch it was 0.17 ms, where the points were 4.9 ms off.

**Cause.** Held-out points were screened, and those set aside left the score. No fit can explain a scar that only they show.

**Fix.** They are no longer screened, and all are scored. The verdict's remark on a high score names wrong annotations too.

**Test.** `test_every_held_out_point_is_scored_and_none_has_a_say`, and the case `held_out_score_hides_a_scar`.

**Cost.** A wrong annotation among them now raises the score. The table shows which it is.
