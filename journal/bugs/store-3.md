# store-3: one slow disk held `submit` for ever

**Found** by a model, testing the store.

**How it showed.** A job shared 2,048 small inputs with an earlier one, and one disk made 200 reads a second. `submit` still waited after 150 s.

**Cause.** A node gives up a call after 5 s, and each retry had all pieces read again, behind the last try's reads.

**Fix.** A lookup joins an open one for the same inputs. Each holder is asked about 64 pieces at a time, and only about those that still lack copies. Small pieces are still read, never trusted. A retry that comes just after a lookup has ended with missing inputs begins another.

**Test.** `Inputs.ARepeatedLookupJoinsTheOneThatIsStillReading`, and the case `shared_inputs_hold_a_submit`.

**Cost.** More and smaller messages for each submission.
