# reports-1: an id with a leading 0 was read as octal

- **Found by** a model, trying other projects' public bug reports.
- **How it showed.** `adhex remove 010` deleted job 8, and `result 012` wrote job 10.
- **Cause.** CLI11 converts integers with base 0.
- **Fix.** `read_integers_as_decimal` walks every option of an integer type, drops leading zeros and refuses other bases. So a later option gets the rule without asking.
- **Test.** `tests/cluster/test_arguments.py`.
- **Cost.** `0x0a` is refused.
