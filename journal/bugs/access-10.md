# access-10: pip's command did not start from a folder with a space

- **Found by** a model, reviewing access.
- **How it showed.** `adhex` exited with 127 in "my env".
- **Cause.** The wheel had a raw script, whose `#!python` pip turns into an unquoted path.
- **Fix.** It is an entry point, whose launcher pip quotes. Its module lies outside the package, which would import NumPy.
- **Test.** `test_the_wheels_command_starts_from_a_folder_with_a_space`, with a stand-in for the wheel. The finder's case uses a real one.
- **Cost.** A second top-level module, `_adhex_command`.
