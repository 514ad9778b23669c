# stewards-3: after a restore, an ended fit's last iteration was on no node

**Found** by a model that tested the operator's tools.

**How it showed.** A fit had lost its caller, and kept a preview. After `restore --archive` only the archive had it, and one flipped bit there lost it.

**Cause.** Only jobs that were done were copied back unasked.

**Fix.** The leader's review recalls every ended job that keeps arrays (`LostResults::look_after`).

**Test.** `ClusterArchives.TheArraysOfAJobThatIsNotDoneComeBackUnasked`, and `archives/restored_preview_is_on_no_node`.

**Cost.** One search for each such job in each review.

**Left.** `status` does not warn while restored arrays are on their way back, at up to ten jobs a second.
