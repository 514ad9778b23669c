# errands-3: Python waited for ever, though the asked place was mended

**Found** by a model that tested the fix of [outside-2](outside-2.md), which caused it.

**How it showed.** Within an allocation, `Result.save` failed, and the working folder took no files. The program's exit hung, even once the place given to `save` was free.

**Cause.** The wait tried only the working folder.

**Fix.** Each round tries the asked place first.

**Test.** `test_a_failed_save_is_tried_again_while_no_other_place_lasts`, and `archives/python_waits_though_there_is_room`.
