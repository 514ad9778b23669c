# values-4: a DataFrame's index was dropped if it had no name

**Found** by a model that tested the clients' answers.

**How it showed.** Receivers that their index named, a transposed recording with ids, and a row `mean` gave wrong losses with no note.

**Cause.** Only a named index became a column or an axis.

**Fix.** An index of text joins a table of points, as `to_csv` writes it, and the engine takes an unheaded first column of text for names. A wide matrix's whole numbers are ids, unless they count from 0.

**Test.** The quick case `an_unnamed_index_is_dropped`.
