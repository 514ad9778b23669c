# checker-3: the same as units-7

**Found** in 0.6.0 by a model working as a tester. [units-7](units-7.md) has the cause, the fix and the tests.
