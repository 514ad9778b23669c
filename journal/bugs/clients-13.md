# clients-13, lab-12: a future's result had lost its inputs from memory

**Found by** a model that tested the clients, and by one that did a researcher's work on real hearts.

**How it showed.** `result.job` was refused for a file's name, and `save` wrote a job that could not run, with no warning.

**Cause.** `submit` dropped the arrays.

**Fix.** Its future keeps them, also in pickles and through `rerun`. Without them `result.job` is refused and names `rerun`, `save` warns, and the command says that the array was in memory.

**Cost.** The arrays live as long as the future.

**Test.** `test_a_futures_result_has_its_inputs_or_says_so` in `tests/python/test_one_meaning.py`; the case `python/futures_result_loses_its_inputs`.
