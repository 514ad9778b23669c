# operator-1: going back lost the old results whose copies had moved

**Found** by a model that tested the operator's tools.

**Seen.** A cluster of 0.1.0 was upgraded, and its machines replaced in turn. After going back, its results were gone, and the next upgrade called their files another life's.

**Cause.** A new copy of an old piece had the life in its name, which the old program can't parse. Going back dropped the life, and the next upgrade drew another.

**Fix.** A copy says whether its file named no life, and its new files then name none. An inherited life follows from the cluster's id.
That brings the first upgrade's later jobs within the second's reach, and 0.1.0 does not record what a restore forgot. So a leader infers such a setback from the last id, and frees nothing of those jobs.

**Tests.** `APiece.NewCopiesOfAPieceThatNamesNoLifeNameNoneEither`, `GuardStory.RecordsThatNameNoLifeGetTheSameAtEachUpgrade`, `Setbacks.OneOfAReleaseThatRecordedNoneFreesNothing`.

**Cost.** A field in the store's messages. **Left.** Copies that 0.2.0 has made already keep the life that it drew, so 0.1.0 can't read them.
