# merits-2: sharper upstroke is a false wall

**Found** by a model working as a tester. It is open.

**How it showed.** True walls are called false, and the fit loses its trust, if the real upstroke is sharper than the model's. The check for false walls caused this, and stays since it prevents wrong answers.

**Test.** `merits/sharper_upstroke_is_a_false_wall`, which is expected to fail.
