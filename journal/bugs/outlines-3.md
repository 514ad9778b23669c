# outlines-3: a map beside a lead field of the same outline was doubted

**Found** by a model working as a tester.

**How it showed.** The job was refused with `orientation`. The fix of [bindings-8](bindings-8.md) caused that.

**Cause.** An outline counted only beside a mask or a parameter.

**Fix.** An array's outline is compared with the placed mask. A first fix compared it with any image, and caused [columns-7](columns-7.md).

**Test.** `test_a_map_may_share_its_outline_with_a_lead_field`.

**Cost.** None known.
