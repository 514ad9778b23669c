# starts-2: a thin wall in a mask was tuned through its thickness

**Found** by a model that tested the fixes of sites and velocities, as a lead from reading.

**How it showed.** On unequal spacings, the same wall got another `sigma_t` for its `velocity_t` when the grid round it was deeper.

**Cause.** The direction across the fibres was that in which the grid had most room, not the tissue.

**Fix.** An axis along which the mask's tissue spans 2 mm or less has no room.

**Test.** `test_a_thin_wall_in_a_mask_is_tuned_as_a_sheet`.
