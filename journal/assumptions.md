# What we assumed of etcd, the formats and the libraries

The code had been reviewed from memory, and `src/etcd` not at all. This time each assumption was looked up, and each doubt was made a
test before anything was changed. Every test named below failed first, except the two marked.

## The records

| assumed | true | test in `keeper_test.cpp` |
|---|---|---|
| A node's disk stays as it was read. | A keeper may wait for hours for the others. With its folder emptied meanwhile, it was still chosen for its copy, found no file, and **seeded an empty generation** that outranked both good disks. One bad disk lost everything, with no error. It now checks the copy against what it reported. | `ADiskThatIsEmptiedWhileItsNodeWaitsSeedsNothing` |
| etcd does what its flags say. | It also takes any flag from `ETCD_*` variables, and 3.4 dies if both are given (etcd pull request 9382). With `ETCD_WAL_DIR` set, a restart took the member's folder for an unused one, and **deleted it**. etcd now gets none of them. | `TheMachinesOwnSettingsForEtcdDoNotApply` |
| The quota is never met. | It counts old revisions, which go only every five minutes, and its alarm stops all members' writes until a client lowers it. With one keeper down, nothing was written in 90 s, and `status` advised accepting a loss. | `AnAlarmOverTheQuotaIsCleared` |
| A page is about 4 MiB. | etcd limits a range by keys alone. A page that had grown on 4,000 small records ran on into 4,000 of 100 kB. Loading took 12.8 s, and 830 MB more in etcd. Starting anew in each folder gave 7.9 s and 445 MB, of which 400 can be the mapped file. | `PagesMissNoRecordOfAnyFolder` (guards the change) |

The model of etcd could not have found the first: its disks change only while their node is down.

**The wrong guess** was that full disks raise the alarm. It looks only at the size of the database file (`etcdserver/quota.go`). With
three keepers on one full tmpfs, etcd died, and 19 s after room was made the cluster had finished a new job, unattended and with nothing lost.

For the alarm, the other option was to turn the quota off, which is one flag. It would leave nothing between a burst of large
submissions and a full disk, so the keepers clear it instead. With the quota lowered to 32 MiB, 300 writes of 1 MiB all went through, half of
them with a keeper down, with 42 compactions and no new generation.

These held: a member list is not linearizable in 3.4 (issue 11198), but ours follows a linearizable read on the same member. A
defragmentation on a full disk crashes 3.4.23 (issue 18810), which to the guard is a crash like any other.

Two are left, and neither can give a wrong answer.

- `--force-new-cluster` is reported to panic on a member that has applied its own removal (issue 13848). We would count that disk as
  damaged. It was not tried.
- Small and large records in one folder still make a large page. At the limit of 1 GiB, 300 tiny records followed by 250 of 4 MiB took
  27 s of the 30 allowed, and 8.9 GB in etcd.

## Files

| assumed | true | effect |
|---|---|---|
| libnifti2 gives the values' offset. | `nifti1.h` says that a `vox_offset` below 352 means 352. The library gives less. | every value shifted, exit 0 |
| A `.nii` that libnifti2 opens is a whole image. | It also opens ANALYZE headers and halves of pairs. | not refused |
| HDF5 fails if it can't read a value. | A virtual dataset gives its fill value for a missing source. | a plane of zeros as recorded times, with a misleading note |
| MATLAB's HDF5 files start "MATLAB 7.3". | Only the version field says so. SciPy's sample from 2008 starts "MATLAB 7.0". | refused |

All four are in `tests/formats/test_array_files.py`. Of the real arrays in SciPy's test folder, most of them written by MATLAB itself, 21 now
give the digest of SciPy's reading, and four are refused: three of version 4, and one with a malformed header. The `.npy` header, the VTK
writer's appended block and our use of libcsv agree with their descriptions.

## OpenSSL and Asio

- `SSL_get_error` needs an empty error queue before the call. We cleared it only for handshakes, so any other caller's stale error
  broke a healthy connection.
- RFC 8446 allows one AES-GCM key about 2^24.5 records, and asks for a key update before that. We made none. Links now change keys every
  4,096 writes. Its test only guards the change.
- Asio's concurrency hint of 1 keeps its locks, so posting from other threads is safe. Nothing was changed.
