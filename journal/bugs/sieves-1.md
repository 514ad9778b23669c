# sieves-1: an isotropic guess in m/s can hide a wrong anisotropy

**Open.** **Found** by a model working as a tester.

**How it showed.** Up to 61% of a sheet's cells were false and trusted.

**Cause.** `find_isotropy` wants equal conductivities, and each velocity is converted for its own direction.

**Case.** `fits/velocities_hide_a_wrong_anisotropy`.
