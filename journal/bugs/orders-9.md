# orders-9: an order that met a restart was noted by no keeper

**Found** by a model, as it read the code for [parts-1](parts-1.md). It was shown on the model of etcd only.

**Seen.** After a power cut, `restore` reaches a keeper just as the founder gives it a seat. That keeper is lost as it founds, and an empty node takes its place. When its disk later returned, its records replaced all that was saved since. Four of five also went on beside such a `restore` that was only cut off.

**Cause.** The others had that life's seat in their `entered`, which counted as the note of its order. A founder that had been cut off could also overwrite a note with its older launch.

**Fix.** A roster that was made for two voters or more is no note. A node enters no founding that lacks the mark of its note; that founding is given up, and the next has it.

**Test.** `Lines.NorIfItCameJustAsARestartGaveItsNodeASeat` and `Lines.NorIfThatRestoreCameJustAsTheyBeganToRestart` failed before. `Lines.NorIfAFounderThatMissedItReturns` fails without the second part.

**Cost.** A restart whose founder missed an order begins again, after up to 15 s.
