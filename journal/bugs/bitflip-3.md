# bitflip-3: the same while a sleeping gradient looked at its residuals

**Found** in 0.6.0 by a model that worked as a tester. A gradient returned the loss 191.476 for 193.784.

**Cause.** `Evaluator::run_batch` kept its forward ops through all those looks.

**Fix.** The looks went with the far edges: see [exact-2](exact-2.md). The ops are now sent at once.

**Tests.** No code is left for a quick test. It has the case `flipped_bits/flipped_offset_of_a_map_changes_a_loss`.
