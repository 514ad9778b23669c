# desks-5: a surface's bath got times

**Found** by a model working as a tester.

**How it showed.** `to-mesh` gave times to bath nodes within 2 mm of the tissue. 0.4.0 has it.

**Cause.** Only a volume's bath nodes were left out.

**Fix.** A surface's are too.

**Test.** `meshes/bath_of_a_surface_gets_times`, which is in the quick set, and failed before.

**Cost.** None.
