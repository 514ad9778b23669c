# An earlier release's unfinished jobs are upgraded by the leader

## The problem
A new cardiac kernel raised the numerics to version 2. A stored job names its numerics, its model's version and each block's stored
cells, and nodes check all three. By the code, an unfinished job would have waited for ever for a node of the old numerics, and held
its queue. `rerun` would have been refused, and no stored key would have matched, since the checksum covered the same three.
The change is small but real: a masked gradient of 240 cells has the same loss under both kernels, and another digest.

## Options
Only those marked were built.

| question | option | why not, or why |
|---|---|---|
| where | Tell users to finish their jobs first. | A fit may run for days, and a crash can come before an upgrade. |
| | Upgrade in memory at each load, and let the driver drop old saves. | Saves would need a version of their own, and `status` would show a saved step that is of no use. |
| | **The leader records the job anew.** | One place. It records the shortened save first, so a crash between the two only repeats the work. |
| stored cells | Count them again. | That needs the mask, which the leader does not hold. |
| | **Keep the old count, to plan memory only.** | Both kernels store lines of 8 cells that hold tissue. The new one may start its lines elsewhere, which adds at most about one to a row. |
| `acoustic` 1 and 2 | Run all under version 3. | A wide source's strength now goes with its volume, so old recordings would be fitted with other traces. |
| | Turn old sources into regions. | The leader would have to make inputs, and a receiver between cells has no such stand-in. |
| | **Run those whose meaning is the same, and refuse the others.** | A test of 1,500 random sources holds the rule against the shares that the stepper uses. |
| plug-ins | Take a new build of the same name. | A plug-in's version is the hash of its code, so that a job never runs on another equation unnoticed. |
| | **Refuse.** | A refused fit keeps its last iteration as a preview, for `continue_from`. |
| keys | Ignore the inputs' hashes where the blocks differ. | A key would then give an old result for new data. |
| | **The leader names the old cut, and the client prepares the job again with it.** | The comparison stays exact. |

## What else it found
- Nodes' recorded offers have the old numerics until they join again. A new leader would refuse a job that had not begun, as having no
  node. Such offers now count towards what a cluster could hold.
- A researcher's old inputs have no owner, so `rerun` found them missing. It now fetches what is missing through the old job.

## Numbers
On the archive of a busy cluster, a fit of five iterations and two beats, cut off in its fourth evaluation or later, ended within 1e-12
of the old release's own result, after the same evaluations. So did reruns, and an `acoustic` job with a point and a plane.
