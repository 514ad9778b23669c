# A bucket is a second store under the same archive

## The problem
Spot fleets seldom share a file system, and all have an object store. [The archive's logic](archive.md) already asked only for whole objects: put, ranged get, list and remove.

## Choices
Only the chosen ones were built.

| question | choice | the others |
|---|---|---|
| the client | libcurl, which signs requests, and which the program and the Python module loaded already | Amazon's SDK is a large new library for the bundle, and by default asks a metadata service for keys |
| where the two kinds meet | one blocking interface, `ObjectStore`, under the threads and patience that folders had | libcurl on the event loop would save a thread for each operation, but clients need blocking calls too, so all would exist twice |
| large objects | one `PUT`. A pack ends after 64 MiB and one piece, so it is far below S3's 5 GB | an upload in parts leaves hidden, billed parts when it is killed |
| the body's hash | SHA-256, so the server refuses a damaged upload, also over plain HTTP | an unsigned body saves one pass over the bytes. Damage would then show only when the archive is needed |
| the server of the tests | MinIO from conda-forge: one process and one port, and it checks signatures, regions and tokens | Debian 12 seems to have none. A mock of our own would have agreed with our own mistakes |

## What the real server found
Every request was refused at first, with `SignatureDoesNotMatch`. We suspected the encoding of the query, since libcurl 7.88 signs a URL as it is given. The cause was the line `Expect:`, which etcd's client uses to suppress that header:
libcurl signs the header, and does not send it. Only etcd's client sets it now.

## Left
- Amazon's own S3 was not run, and nor was the form of its host names.
- Temporary keys are read once, so an archive fails when they expire.
- Objects are removed one request at a time.
