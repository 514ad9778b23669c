# tending-4: a rebuilt plug-in lost its jobs' keys

**Found** by a model that worked as a tester.

**How it showed.** After an upgrade, which needs a new build of each plug-in, the same `submit --key` was refused as another job.

**Cause.** A plug-in's version is the hash of its file, which had to agree.

**Fix.** Across releases a plug-in counts by its name and its parameters, as a built-in model does. Its unfinished fit in an archive still can't go on, and the command says so.

**Test.** `Source.APlugInIsBuiltAgainForEachRelease`, and the case `rebuilt_plugin_loses_its_key`.

**Cost.** Whoever changes a plug-in's equations along with an upgrade, and keeps the key, gets the earlier job. Earlier releases stored nothing of the source, not even its stated version.
