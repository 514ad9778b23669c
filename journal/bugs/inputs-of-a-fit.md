# inputs-of-a-fit: `adhex inputs` of a cardiac fit ended with `map::at`

**Found** by a model's audit of a cluster under faults, before any release had it. No fault was needed: the command failed for every fit whose result has velocities. Nothing was lost.

**Cause.** Stored inputs are written by the code that assembles a result, with the inputs in place of the outputs. A fit had begun to write the velocities of the conductivities that it does not fit too. Among the inputs no conductivity counts as fitted, so both velocities were asked for, from an input `sigma_l` that a fit stores as `guess_sigma_l`.

**Fix.** The stand-in result has no tables of speeds, so it has no velocities.

**Test.** `test_a_cluster_gives_a_fits_inputs_back`. The command's earlier test took only a gradient.
