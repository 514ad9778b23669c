# readers-5: what `replace` had replaced still got the job refused

**Found by** a model that tested the fixes of the readers. No release had it.

**How it showed.** A mistyped or refused image could not be mended by `replace`, and one heart's flipped map raised `orientation` for the next heart.

**Cause.** clients-1's fix kept and read every displaced image.

**Fix.** One that is missing or can't be read is passed over, unless the job was settled with it. A new mask ends all if no field stays. Arrays with equal axes are kept once.

**Test.** The quick case `continued_jobs/replace_keeps_what_it_replaced`.
