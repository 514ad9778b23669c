"""Two threads share a function whose recording lies in a large HDF5 file. The file is replaced
during the first thread's first evaluation, and the second thread then begins one. Every later
evaluation must be refused, or give the loss of the first file. In the control it is replaced
between calls."""

import contextlib
import os
import tempfile
import threading
import time
from pathlib import Path

import adhex
import h5py
from cases.hints.kit import pace
from cases.models.own import CONTROL
from cases.numerics.jobs import finish, run


def write(path, times):
    """With 2 GiB of other data, which take no room on the disk."""
    with h5py.File(path, "w") as file:
        file["lat"] = times
        file.create_dataset("movie", (2**28,), "f8", fill_time="never")[-1] = 1


def is_being_read(path):
    """Whether this process is in the first half of the file, by /proc."""
    for link in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):
            if (
                link.resolve() == path
                and 2**24 < int(Path("/proc/self/fdinfo", link.name).read_text().split()[1]) < 2**30
            ):
                return True
    return False


def loss_of(function):
    try:
        return function(function.pack(sigma_l=0.35))[0]
    except adhex.BadInputError:
        return None


forward = {
    "kind": "forward",
    "grid": {"shape": [32, 24, 1], "spacing": 0.25},
    "time": {"dt": 0.05, "steps": 800},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
    "beat": [{"stimulus": [pace(1, 1)]}],
}
times = run(forward).arrays["activation_0"]
later = []
with tempfile.TemporaryDirectory() as root, adhex.Cluster(threads=1) as cluster:
    path, other = Path(root, "case.h5").resolve(), Path(root, "other.h5")
    job = forward | {"kind": "gradient", "beat": [forward["beat"][0] | {"observed": f"{path}:lat"}]}
    for _ in range(3):
        write(path, times)
        write(other, 1.2 * times)
        right = loss_of(adhex.value_and_grad(adhex.Job(job), ["sigma_l"], cluster))
        function = adhex.value_and_grad(adhex.Job(job), ["sigma_l"], cluster)
        first = threading.Thread(target=loss_of, args=[function])
        first.start()
        while first.is_alive() and (CONTROL or not is_being_read(path)):
            time.sleep(0.002)
        os.replace(other, path)
        loss_of(function)
        first.join()
        later.append(loss_of(function))
finish(
    all(loss in (None, right) for loss in later),
    f"the loss is {right:.4g}; after the change the function gives "
    + ", ".join("a refusal" if loss is None else f"{loss:.4g}" for loss in later),
)
