# clients-12, reports-4: `Result.save` turned a table's headings into a row of data

**Found by** a model that tested the clients, and by one that tried other projects' public bug reports.

**How it showed.** Traces whose columns were headed by numbers gave another digest from the saved `job.json`.

**Cause.** In memory the first row is a header, and in a CSV file that is guessed.

**Fix.** A matrix is saved as HDF5, with its headings as labels. So is any array with axes or attributes, which before was not saved at all. Tables of points stay CSV.

**Test.** `test_traces_go_to_their_receivers_in_every_form` in `tests/python/test_one_meaning.py`; the case `files/saved_table_gains_a_row`.
