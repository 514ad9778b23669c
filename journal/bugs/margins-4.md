# margins-4: a complete line of bath conducted

**Found** by a model working as a tester.

**How it showed.** A line that cut a surface in two vanished. The fix of [desks-3](desks-3.md) had missed it.

**Cause.** The two halves counted as surfaces that touch.

**Fix.** Beside a bath, no two pieces may be joined.

**Test.** `meshes/complete_line_of_bath_conducts`, which is in the quick set, and failed before.

**Cost.** Separate layers with a bath need `thin-tissue` accepted.
