# clinic-11: `pinned = true` did not hold the sites that an earlier fit had found

**Found** by a model working as a tester.

**How it showed.** A fit continued another with `pinned = true`. The found site's radius went from 2.03 to 1.91 mm, and in a short fit its centre moved by 0.26 mm. No note said so.

**Cause.** The key held only the written stimuli. Found sites are added later.

**Fix.** A continued site carries the key with it, and is held once it is placed (`setup/sites/first_sources`). With the same recording, no sites are sought again unless `sites` asks for more. With another recording they are, since it may be another beat's: one that is found where it was is held, and a note names any that is not taken up.

**Test.** `test_a_found_site_stays_once_it_is_pinned`, and `continued_jobs/pinned_fit_moves_found_sites`.

**Cost.** None.
