# outlines-3: a map beside a lead field of the same outline was doubted

**Found** by a model working as a tester.

**How it showed.** The job was refused with `orientation`. The fix of [bindings-8](bindings-8.md) caused that.

**Cause.** An outline counted only beside a mask or a parameter.

**Fix.** Empty cells orient an array in two ways only. It lies within an image that must fill the tissue, or it shares an image's whole outline. An outline of missing cells always counts. One of zeros counts beside a mask, a positive parameter or a recording, but not between two patches, which may mirror each other by design.

**Test.** `test_a_map_may_share_its_outline_with_a_lead_field`.

**Cost.** None known.
