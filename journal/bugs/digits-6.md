# digits-6: constant of one piece still costs digits

**Found** by a model working as a tester.

**How it showed.** A lead field with a large constant on one of several pieces of tissue leaves gradients 6e-12 from `--reference`.

**Cause.** `K` is blind to a constant on each connected piece of tissue, but [grain-3](grain-3.md)'s fix took off only one for all.

**Fix.** `setup/cutters/lead_constants` takes one off each island of active elements. The case is now 2e-15 from the reference.

**Test.** `test_each_piece_of_tissue_may_have_a_constant_of_its_own`, which was 1e-9 off, and `gradients/constant_of_one_piece_still_costs_digits`.

**Cost.** A job with given lead fields finds its islands once. With several pieces its input has other hashes than before, so [digits-1](digits-1.md) also meets a field in Python's memory that has one sign on one piece.
