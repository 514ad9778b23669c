# suspects-1: one recovery changed an acoustic gradient's bits

**Found** by a model working as a tester, from a review's suspicion.

**How it showed.** A node was killed in the fourth beat of six. 7,027 of the gradient's 25,600 values differed from a calm run's, with exit code 0. Where the beats nearly cancelled, the gradient was 2.7e-10 from the reference.

**Cause.** A wide adjoint adds its beats' gradients in two doubles, and carries the second, `remainder.grad_X`, from beat to beat. The save tracker had two lists that guessed an item's lifetime from its kind, and neither knew that name.
So it took the first beat's remainder for one that never changes, and later saves paired it with a newer gradient.

**Fix.** Each kind of item declares its lifetime in the one table of `sweep/item.cpp`, and the remainder has the gradient's. A beat that carries a register of no declared kind stops the node.
The blocks no longer take the driver's word either. They note a register's parity when it is saved or recalled, and each op that reuses a saved copy names it. If the register has other values by then, a check fails before anything is recorded. That covers a fit's kept registers too, but for those of its coarse grid.

**Saves of 0.4.0** are not used. The numerics version has risen, so a lasting cluster drops a stored job's evaluation (`before_evaluation`), and a job's archive has another key. The rise alone would not have done: 0.4.0's `before_evaluation` kept the remainder, as if it were a fit's state.
A result that 0.4.0 finished after such a recovery stays as it is, and should be computed again.

**Test.** `ReusedItems.*` in `tests/promises`, and `saves/recovery_changes_a_gradients_bits`.

**Cost.** One more pass over each recalled register, and two lists of names in the ops.
