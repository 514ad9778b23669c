# stitches-4: a speck of bath refuses a seam

**Found** by a model working as a tester.

**How it showed.** `to-grid` refuses a surface with a bath if its parts touch without sharing nodes. It is open, and no fix has been tried.

**Cause.** Since [margins-4](margins-4.md), no two pieces may be joined beside a bath. Only those that the bath has parted should count.

**Test.** `stitches/speck_of_bath_refuses_a_seam`, which is expected to fail.
