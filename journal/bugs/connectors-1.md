# connectors-1: `frame` and `unit` were ignored for times that are not a plain table

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** Times at scattered coordinates with `frame = "LPS"` gave a site on the far side of the sheet, under "Converged".

**Cause.** Each kind of input had a list of allowed keys. That of maps had `unit` and `frame`, which nothing read, and a map became points only afterwards.

**Fix.** The lists are gone. A reader takes each key that it uses, and `Hearing::close` refuses all others. `unit` and `frame`, and the file's own statements of them, now act on a map's coordinates, whether those are scattered or a grid's.

**Test.** `test_a_key_is_obeyed_or_refused` and `test_a_files_own_frame_and_unit_count_for_any_points` in `tests/signals/test_described_keys.py`, and the case `frame_of_scattered_times_is_ignored`.

**Cost.** A key that was ignored is now refused: `level` on activation times, `unit` or `order` on a wavelet, and a `unit` but mm or the frame LPS on a map without coordinates.
