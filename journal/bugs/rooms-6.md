# rooms-6: a shown step had one copy of an array

**Found** by the simulator, on `adhex_sim 4001169 --moves`.

**Cause and fix.** Those of [residue-1](residue-1.md): a node was drained, resumed and drained again, and was thrown away on its first word.

**How that is known.** The seed passes with the fix, but any change of the protocol draws other faults. So 0.4.0 was built with one more line, which clears the word on `resume` and sends nothing. Its log is the same up to 57.60 s, where 0.4.0 throws n3 away. That build does so at 58.15 s, and passes.

**Test.** `NodesWord.*`, and `ASecondDrain.*` in `tests/sim`.
