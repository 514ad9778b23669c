# operator-9: the status page hid a lost result

- **Found by** a model, testing the operator's tools.
- **How it showed.** `adhex status` said `refused`, and an open page said `done`.
- **Cause.** The server kept a released job's whole status.
- **Fix.** It keeps only the history and the recoveries.
- **Test.** `test_the_page_shows_that_a_result_is_lost`.
- **Cost.** None.
