# merits-5: faster endocardium is a false wall

**Found** by a model working as a tester. It is open.

**How it showed.** What [merits-2](merits-2.md) describes happens to a ventricle with a faster endocardium.

**Test.** `merits/faster_endocardium_is_a_false_wall`, which is expected to fail.
