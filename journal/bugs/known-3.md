# known-3, models-3: a plug-in's parameter had a name that the engine uses

**Found** by a model, in a review of the journal and the limits (known-3), and by another that tested the models (models-3).

**How it showed.** A parameter `sources` ended the nodes. `trust` or `gain_low` changed error bars or lost a result. A stencil model's `sigma_t` got an unstable step in a fit, and its `fibre_x` was replaced by 1.

**Cause.** The list of reserved names was a pattern in the models' layer, which can't see the later layers' names, and had fallen behind. A heart was told by its parameters' names.

**Fix.** The check is now where plug-ins are loaded, above those layers, and is made of their constants. A name is also taken if it is another parameter's with `_low`, `_high`, `trust_` or `has_`. A prefix for all parameters would have renamed stored inputs.

Preparing asks the model's kind whether it is a heart. But job files, fits, results and the Python package give the conductivities' and fibres' names a meaning in some twenty more places. One missed would be a wrong answer, so a stencil model may not have those names.

**Test.** `test_a_name_that_the_engine_uses_is_refused`, and the cases `plug_in_name_ends_the_nodes` and `stencil_parameter_is_taken_for_tissue`.

**Cost.** A plug-in with such a name must rename that parameter.
