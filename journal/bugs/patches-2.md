# patches-2: comment makes another recording

**Found** by a model working as a tester. It is open.

**How it showed.** A recording with a changed comment, or a newly stated unit, loses its fitted clock or gain. A note says so.

**Test.** `patches/comment_makes_another_recording`, which is expected to fail.
