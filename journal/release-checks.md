# The checks of release 0.6.0

A model ran these on commits from b8bc5041 to d62b77fd, on five cores of an overloaded machine.

## The long cases

They had not run as a whole since 0.5.0. Of 654, there was time for 481. Those of fits, sites, durations, the network and overload were mostly left out, and so were half of those of disks.
29 failed at first, and each was run again on 32 shared cores, or traced.

| cause | cases | what was done |
|---|---|---|
| a bug: a bucket's answer with no `Content-Range` was taken for the whole object | `one_throttled_read_restarts_an_upgraded_fit` | Fixed. Behind a proxy that drops the header, sound saves were called cut off, and a fit began again. No release had the bug |
| a job's least memory has fallen to 0.59 of 0.5.0's, so large jobs no longer had to wait | three of `sharing` | Their nodes have that much less memory. So have those of five more cases, which had the same job |
| a gradient near a fit no longer runs again densely | three with `dense_rerun` in their names | They give a tolerance of 1.001e-12, with which it still does |
| a reverse pass no longer reads a conductivity as it was given, so the flip changed nothing | `one_flip_in_reverse_costs_the_whole_run` | It flips `tau_in` |
| ids come from the clock after a restart | `remounted_archive_is_never_used` | It asks for its id |
| the case read a job's nodes before it had any | `lost_node_hangs_a_jax_gradient` | It waits for them |
| starved of cores | the other 19 | Nothing. With more cores, 18 held in their first run. The second run of `time_limits_lose_a_fit` had not ended |

Eight cases at once on five cores was a mistake. A starved case polls for longer, and so costs more. One took 173 s and failed, and 16 s with more cores.
`cached_listings_starve_a_large_job` can also fail by the open bug remnants-11, since it asks a second time whether any job is behind.
remnants-10 still shows, in two runs. Neither had idle cores, which its rule needs.

## What 0.5.0 stored

The real 0.5.0 began the fits of its first two tutorials, and was stopped or killed after 4 to 15 evaluations. This release ended each from a cluster's data folders, from that cluster's archive, and from the archive of `adhex run`.
All six had the iterations of 0.5.0's undisturbed run. Their conductivities were within 6e-9 S/m of its, and within 5e-16 for the ventricle. The sheet's trust was halved, by the new rivals of its anisotropy. The keys gave the same jobs.

0.5.0's five tutorials ran unchanged. So did its examples, with one iteration each, but for `ventricles.py`, which was not tried.

## Installing

The wheel, an install from a `git+file://` URL and the bundle each ran the first tutorial outside the checkout, with the same digests. The machine had Debian's libraries too, so that does not show that the wheel and the bundle need none.

## A Slurm script that is lost between two runs

outside-1 stays open. Only a step that lives as long as the script could requeue it. That needs a new line in everybody's script, and must tell a lost machine from a script that ends with an error. Most earlier changes to that script caused a new bug, and there was no time to test this one on a real Slurm.
