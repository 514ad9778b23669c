# units-2: a user who ran any small job got no turn for a large one

**Found** in 0.6.0 by a model working as a tester. A job of 40 core-seconds still waited after 400 s.

**Cause.** Small jobs counted as the user's share, and a user with any share could end no turn.

**Fix.** Only large jobs count. A user who holds less than another gets a turn after 20 minutes at the latest.

**Test.** `OneAtATime.AUsersSmallJobsTakeNoTurnFromTheirLargeOne` and `TurnRules`.

**Cost.** Two users with unequal shares and long jobs now swap one every 20 minutes.
