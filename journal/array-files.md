# One strided view for every format

## The problem
Users bring seven formats, a field may be 4 GiB, and the client must cut it into blocks without holding it. Python hands over
arrays with any strides. Every path that reads values is a place for a silent misread.

## The options
1. **A reader for each format that reads a box.** This was the first header (9fd83e4). HDF5 would read hyperslabs under one lock,
   and gzip and zip cannot seek, so those need a second mechanism anyway. We did not build it.
2. **Bring every format to numbers at strides.** Plain files are mapped, compressed ones are unpacked to a mapped scratch file, and
   Python's arrays already are such. One loop converts, and one test of strides covers all formats.

We chose the second. Writing mirrors it: all four output formats are a header and then plain doubles, so threads fill one mapping.
The price is room in `TMPDIR` for compressed arrays.

## Mapped pages count as ours
We first left paging to the system (a376e72). Clean mapped pages can be reclaimed, but they show as resident memory, which grew with
the files. Now all mappings are released with `MADV_DONTNEED` after each 256 MiB of traffic (5b6a6e0). We expected to pay for that in
page faults, and could not measure a cost. Three alternating runs of `adhex check` on 32 cores at a load of about 60; the last row is
one run.

| job | left to the system | released |
|---|---|---|
| 512 x 512 x 256, 2 GiB of files, C order | 2.9 to 3.9 s, 2.4 GiB | 2.1 to 3.4 s, 0.9 GiB |
| the same, scalars in Fortran order | 2.3 to 3.5 s, 2.4 GiB | 1.8 to 4.0 s, 1.3 GiB |
| 1,024 x 1,024 x 512, one 4 GiB file read as three fields | 9.5 s, 5.2 GiB | 6.9 s, 1.9 GiB |

Preparing is not as cheap as hashing. The first row takes about 13 s of CPU, where `openssl sha256` over as many bytes takes 2.7 s.
A profile spreads the rest over the stability limit (about 22%), fresh pages (about 20%), and converting and checking values.
Writing one 4 GiB array and syncing it took 7.7 s as `.npy` and 8.2 s as NIfTI, whose x-fastest order took 52 s of CPU against 23.

## Counting the values was not enough
The download had never been timed. Its time was in step with its size, but a result of 2.0 GB was resident whole. We had counted the
values that pass, and a report's plane takes one value from every line of the array. So does a block of an array whose x runs fastest,
since blocks are taken with z fastest. The releases now follow what `/proc/self/statm` says is resident, and a result's blocks are written in its file's order.

| 512 x 512 x 320, three arrays | peak MiB, counting values | measuring |
|---|---|---|
| `result`, `.npy` | 2,016 | 360 to 373 |
| `result`, NIfTI | 1,925 to 1,981 | 615 to 832 |
| `check`, Fortran order | 2,243 to 2,292 | 1,092 to 1,187 |

At a load of 50 we could not measure a change of time. Our first fix counted the report's pages as well. It mended only the first row.

## What the libraries did not do for us
Each format is tested against files from its usual writer: they must give the digest of the clean `.npy`. That found two silent
misreads, both in MATLAB files.

- **matio's slab reader** (`Mat_VarReadData`, c9228a4) returned no error and gave another digest than the arrays that SciPy had
  written. We did not find out why. Reading the variable whole gives the right one, and the format holds it to 2 GiB. Version 7.3
  now goes through our HDF5 reader with the axes reversed, since matio also refused a plain array that hdf5storage had written.
- **matio does not check a compressed variable's checksum.** Our test flipped ten bits in mid-file and all were refused, so we
  believed that it did. Flipping one bit in every fourth byte gave a wrong digest with exit 0 in 12 of 192 files. We now inflate
  each element once to its end: 0 of 192. The test was widened, and fails on the old reader.

libnifti2 reads only the header for us. NaN must survive, and a short file must be an error, so the values take the common path.

One random byte was changed in each of 1,800 NIfTI, HDF5, MATLAB and `.npz` files. None crashed or hung `adhex check`. That is a small
sample for parsers of this size, and no claim about hostile files.
