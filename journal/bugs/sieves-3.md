# sieves-3: the early preview went stale

**Found** by a model working as a tester.

**How it showed.** A fit with `save_every = 0` computed on while its archive was slow at a notice. `out-preview` kept iteration 50, and the last, 55, went to `out-preview-9d62c607`.

**Cause.** The fix that writes a preview after 20 s. The second preview found the first in its place, and took another name.

**Fix.** It is still written beside the first, so that one of them is always whole. Then it takes the first's name, and that is deleted.

**Test.** `test_a_later_preview_takes_the_place_of_the_early_one`, and `fits/early_preview_goes_stale`.

**Cost.** None.

**Left.** A kill between the two renames leaves both previews under longer names. If the first can't be renamed, both stay, and the message names the later.
