# files-15: sound files were refused

**Found by** a model that reviewed the readers.

**How it showed.** Tables with a `;` in a text, many titles, or spaces and decimal commas had "no row of numbers". Soft links were not found, and spare nodes counted as thin walls.

**Cause.** The delimiter was the mark that most lines had, only listed names were opened, and all nodes were tissue.

**Fix.** A delimiter that gives far more rows of numbers wins. A given name is opened as it is. Only the body's nodes count. An unreadable micro sign is refused, and a 2-D image needs no third voxel size. The coordinates with no unit were fixed with named axes.

**Test.** `test_each_form_gives_the_clean_electrodes` in `tests/formats/test_understood_tables.py`; the case `files/sound_files_refused`.
