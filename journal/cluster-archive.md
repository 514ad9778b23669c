# A cluster's archive is its jobs' archives, with their records inside

## The problem
When a model destroyed a random third of 24 nodes, inputs and a result were lost in 3 of 10 trials. [Zones](zones.md) cover losses that follow a rack, and [a run's archive](archive.md) needs its command to be given again.
A lasting cluster has many users and no command, so its archive must also hold the queues.

## Choices
Only the chosen designs were built. The others were rejected on paper, for the reasons given.

**The backups.** `records backup` could run on a timer. But the records may have 1 GiB, and a backup is of use only with the very pieces that it names, so every iteration would need a whole one.
Jobs depend on each other only in their order, which their ids give. So each job's entries hold its records, a small head holds the rest, and `restore` puts a backup together. A job is archived or not, whatever has become of the others.

**One folder, or one for each job.** In one folder, jobs could share their inputs, but freeing would need a count of users that two leaders keep without a lock. With one each, the writer of a run serves unchanged, with its rules for a deposed leader, failed puts and a full disk.
The price is that a sweep stores its mesh once for each job.

**Reading a lost piece.** A node's store could read the archive when a search fails. But an input's name does not say which job has it, each piece would first cost two broadcasts, and the cluster would be left with no copy of its own.
So the leader recalls a job's pieces together, in ranged reads, and they are stored as any others are. A node that misses one for a client asks for that, and looks again.

**A fit's lost iteration** is seldom the one in the archive. The archive's has names that the leader has declared garbage, and such a notice may arrive at any later time. So it comes back under new names, as in a run, and the fit's own save is held in case its holders return.
A restore uses the same path: its records have no save at all, so a damaged iteration falls back on the one before.

**Ids.** We found three ways in which an id could come to mean another job.

| way | cure |
|---|---|
| New machines with empty disks found a new cluster by themselves, and a waiting `submit` gets id 1 before anyone restores | A cluster gives out its first id only once its own head is in the archive, and no other cluster's |
| The archive is behind, so the last ids are not in it | A restore already leaps 100 generations, and ids follow from the generation. Each head's name has the term, which holds it |
| A restored cluster is lost before it has written, and the next restore leaps from the same place | `restore` first writes a mark with its generation |

**The folder is not named for the cluster's id.** `cluster.toml` may be lost with the machines, and new machines seldom have the old names. So a new cluster may restore, if it has never had a job.

## What it costs
`bench/archive_cost.py` ran on a quiet 32-core AMD EPYC with a local disk, without and with an archive in turn, three times. These are seconds of wall time. Every digest agreed.

| fit | a run | with its archive | medians' ratio | a lasting cluster | with its archive | medians' ratio |
|---|---|---|---|---|---|---|
| tiny | 7.44, 7.55, 6.89 | 7.62, 7.53, 7.07 | 1.01 | 4.78, 4.45, 4.45 | 4.84, 4.59, 4.39 | 1.03 |
| many-blocks | 12.90, 13.30, 12.57 | 14.23, 13.70, 12.96 | 1.06 | 13.91, 13.61, 12.94 | 15.43, 13.64, 13.93 | 1.02 |
| one-node | 11.00, 11.71, 10.69 | 10.67, 10.84, 10.84 | 0.99 | 11.52, 11.84, 11.13 | 11.72, 11.69, 11.98 | 1.02 |
| four-nodes | 12.38, 12.07, 11.68 | 11.56, 11.93, 11.58 | 0.96 | 12.15, 12.30, 11.64 | 13.23, 12.75, 12.62 | 1.05 |

All runs together took 2.3% longer, and 4.0% more processor time. By the median round that is 0.3% and 1.4%; the host held up the first round with an archive. The target is 3%, and single runs vary by more than that.

So we also ran lasting clusters side by side on the same four busy cores, where drift hits all alike. The table has their processor time over that without an archive. The bucket was MinIO over TLS, whose own time is left out.

| fit | in a folder | in a bucket |
|---|---|---|
| tiny | 1.033, 0.996, 1.017 | 1.068, 0.964, 1.008 |
| four-nodes, with one thread each | 0.996, 0.998, 0.995 | 0.980, 1.008, 1.020 |

## What was tried against it
A model wrote and ran all of this.

| trial | outcome |
|---|---|
| every disk of three real nodes lost, and then again with the cluster's file, in a folder and in a bucket | the results and a running fit came back, with their undisturbed digests |
| a random third of 24 real nodes destroyed, 10 seeds | no result was lost, though three seeds lost every copy of some of its pieces. Six lost most keepers, and needed `records accept-loss`: the archive never votes |
| 443 simulated storms with an archive that fails, some with zones or moves, and one of 216 machines | no promise broken, and it always caught up |
| about 360 simulated stories of two to four fleets, each lost at a random moment | one fault, below |

## Wrong guesses
- **That a result should go ahead of inputs which could not be written,** as the more valuable. One silent node was enough for that, and the job was then restored without its inputs. They now get ten tries first.
- **That a leader always has a waiting job's description.** It had just begun to read long queues after it serves, and a blank job would have been archived as complete. We saw that by reading, and no test had.

## What a second model found
It had written none of the code, and used real processes.

| trial | what happened | cure |
|---|---|---|
| All three disks were set back to a snapshot from before job 2 | Another job got id 2. After one more restart, the old disks' term had passed the archive's, and `status` said "up to date". The new job had never been archived, since a folder counted by its id alone. So a restore gave the other job's result | Ownership goes by the head's last id too, and no id is given that a head or a folder has. A folder counts only under its whole name, and the head lists the others, which a restore leaves out |
| Two of three old keepers returned beside one of the restored cluster | Their term passed the restored cluster's, and they replaced its heads | A cluster leaves alone an archive whose head has given any id above its own last |
| One bit of a pack was flipped | Nothing noticed, and the result or the input was lost at the restore | Packs are read back |
| `remove`, "up to date", and the loss of every machine | The job came back | A removed job counts as behind until it is freed |
| The archive was deleted whole | `status` warned, but also said "up to date" | The leader can't tell that from one that is unmounted or hangs. Nothing could be restored from any of them, so every job counts as behind until a listing works |
| `AWS_ENDPOINT_URL` had a password | Two errors quoted it | They hide all before the last `@` |
| A forgotten job came back beside a later one with its key, and was removed | The key then made a third job | A removal frees only a key that names that job |

By reading, it also found that one missing pack took the records and the inputs of a job that had ended before it was archived. Such a job can now be rerun.

Old disks could skip the archive's ids by themselves, as a restore does. We let `submit` wait instead, as on an empty successor: confirmed jobs are missing, and only a restore brings them back.
For that, the test is whether the archive has given *the next* id. Any higher id would also stop a cluster whose archive was restored elsewhere as a drill.

Packs are read back by the errand that unpacks them, without the storing. An hourly pass, like that over the entries, would read a 10 GB bucket for 7 TB a month, so it is weekly. It was not in the timings above.

## Left
- A fit's iterations are not read back. The last two share no file.
- A small job's inputs are packed by up to one node for each block, however large the cluster.
- A restore under a later release than the archive's was not run.
