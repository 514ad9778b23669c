# caveats-6: one trace made all regions trusted

**Found** by a model working as a tester.

**How it showed.** 64 regions with 60 times had a median trust of 0.5 and too few points. One trace more gave 0.99, and no warning.

**Cause.** Any trace skipped the limit on regions, and counted as 8 points.

**Fix.** The limit walks [one list of recordings](../earned-trust.md), where a receiver is one point of its own region. Among several regions, a trace counts as one point for each field.

**Test.** `test_one_trace_vouches_for_no_other_region`, and `fits/one_trace_makes_all_regions_trusted`.

**Cost.** A fit of several regions needs as many traces as regions to pass its verdict.

**Left.** A stencil model, such as the acoustic one, still rates a region with the others held. That was not measured.
