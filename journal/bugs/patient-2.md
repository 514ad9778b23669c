# patient-2: a lone left ventricle in LPS got its septum on the wrong side

**Found** in 0.6.0 by a model that worked as a tester. V1 lay 59 mm behind the heart.

**Cause.** The septum's side was always that of RAS.

**Fix.** It is that of the scanner's frame in which the long axis lies best, mirrored ones included. If none fits, nothing in the file tells the side, and the command says that it is a guess. It does not refuse, since idealised ventricles have no frame, and the chest turns with the guess.

**Tests.** `test_a_lone_ventricle_has_its_septum_where_its_scanner_has_it` in `tests/python/test_heart.py`, and the case `patients/lone_ventricle_in_lps_is_turned`.
