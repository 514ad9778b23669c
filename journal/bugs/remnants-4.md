# remnants-4: Python's preview came after the notice

**Found** by a model working as a tester. It is what [stokers-1](stokers-1.md) had left.

**How it showed.** With an archive that hung in a large write, Python wrote a fit's preview 39 s after SIGTERM, and the command after 21.

**Cause.** The rule for the early preview was in the command's `Session::park`.

**Fix.** It is in `Client::park`, which returns when the preview is due. Each caller writes that in its own way, and calls again. A callback would have had to enter Python from the thread of a call that is still open.

**Test.** `test_python_too_writes_its_preview_early`, and `archives/hung_write_to_a_folder_outlasts_the_notice`.
