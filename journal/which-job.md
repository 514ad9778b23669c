# Which job it is, across releases

**The problem.** An archive's folder and a stored key know a job by a hash of the prepared job. Releases prepare some files differently, so 0.6.0 fell back on the two files' keys, which had to be equal. Its own upgrade steps had users change those keys ([admin-2](bugs/admin-2.md), [admin-3](bugs/admin-3.md)), and long keys were not recorded ([second-6](bugs/second-6.md)). Each time the fit started again, and said only that the archive had nothing.

**Options.**

| option | why not, or why |
|---|---|
| Compare only the prepared jobs, without what releases decide | Each release adds to that list, and a stated value can't be told from a default. A changed job would get the old one's result |
| Compare the files' hashes, and ignore the descriptions | `gain = 2` on the same file is another job |
| Compare the prepared values, and ignore the files | A release may leave out other points of the same file, so unchanged files would lose their fit |
| Both of the last two | Chosen |

**The rule** is in `control/source`. The keys must agree, apart from `name`, `accept`, `[resources]` and the arrays' names. The arrays must either be the same files with the same descriptions, or give the same prepared values. Those are the inputs, and also the receivers, wavelets, leads and regions of sites, which lie in the job itself.

**A third answer.** With the same files and other prepared values, either the user or the release has changed something. Taking the fit may be wrong, and starting again loses it. So the command stops, and names the folder. A key is refused in that case, as before.

**A trap.** A conductivity that is tuned from a velocity may differ between releases, and was excused for that. That was safe only while all files' hashes had to agree. The excuse now needs that very file to be unchanged (`Source.AChangedVelocityIsNoOtherTuning`).

**The step.** The recorded keys have the step that the release chose, so a release that chooses another would lose every such fit. If the file states none, the earlier step counts as its own within 10%. One that is further off leaves the doubt.
