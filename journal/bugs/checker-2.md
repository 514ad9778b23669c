# checker-2: the same as units-1

**Found** in 0.6.0 by a model working as a tester. [units-1](units-1.md) has the cause, the fix and the tests.
