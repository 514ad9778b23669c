# The Python binding

## Ctrl-C
Python runs signal handlers only on its main thread, and only while that thread runs Python. The client blocks on sockets in many
threads. So each call runs on a thread of its own, while the caller's thread wakes every 20 ms to let Python look at its signals, and
sets a flag that the client's waits read. The same flag gives `result(timeout=)`. One flag for a whole `Cluster` would let one thread's
timeout end another's download, so each call borrows a client, with its connections, from a pool.

## pybind11, without NumPy's C interface
Debian 12 packages pybind11 and not nanobind, so with pybind11 the ordinary CMake build makes the module, and the tests need no second
compile. That pybind11 (2.10) is older than NumPy 2. The module therefore reads arrays through the buffer protocol, and makes them by
calling `numpy.empty`. One build is tested under NumPy 2 in the development environment, and under NumPy 1 in Debian's Python, which is
where Debian's PyTorch lives. That spares the tests PyPI's PyTorch and its CUDA libraries. The price is that only PyTorch 1.13 is tested.

Records cross as JSON text, made by the same functions as the command's `--json`. We did not bind each struct, which would have been a
second description of each.

## Cells without a time
A map is NaN where no front came. In a user's loss, one NaN makes the value NaN, and masking it with `where` can still make the gradient
NaN. The differentiable maps give such a cell the run's duration with a zero derivative, as the engine's own loss does. So that loss can
be written in JAX, and a test holds its gradient to the engine's on a run that leaves cells unactivated.

## Disk under an optimiser
We expected that removing each result would keep the disk flat from the first evaluation. It doesn't: each evaluation's fields are
inputs, and the store keeps an input for five minutes after its job has gone. At two evaluations a second of a 36-cell job on two
nodes, the disk grew to 3,618 files and 14.8 MB at 300 s, and was still there at 720 s. The process's peak memory went from 47 to
49 MiB, and stopped growing at 480 s. We left the grace alone, since it is what protects an upload that no job names yet.
