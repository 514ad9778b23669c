# digits-6: constant of one piece still costs digits

**Found** by a model working as a tester. It is open.

**How it showed.** A lead field with a large constant on one of several pieces of tissue leaves gradients 6e-12 from `--reference`.

**Test.** `digits/constant_of_one_piece_still_costs_digits`, which is expected to fail.
