"""Two threads share a function. During its first evaluation the recording's file is replaced,
whole, by a rename, and the second thread then calls it. Every later call must be refused, or
give the loss of the file that the function was made from. `control` has the second call wait for
the first."""

import os
import threading
import time

import adhex
import numpy as np
from cases.clients.desk import CONTROL, or_refused, scratch, small, times, verdict

wrong, tries = [], 0
with scratch(), adhex.Cluster(threads=2) as cluster:
    for name, speed in (("old", 0.4), ("new", 0.3)):  # The raw recordings lie in the same file.
        np.savez(f"{name}.npz", map=times(speed=speed), raw=np.ones(30_000_000))

    def made(file):
        return adhex.value_and_grad(small(observed=f"{file}.npz:map"), ["sigma_l"], cluster)

    x = made("old").pack(sigma_l=0.3)
    old, new = made("old")(x)[0], made("new")(x)[0]
    for delay in np.arange(0.002, 0.06, 0.004):
        tries += 1
        os.link("old.npz", file := f"map{tries}.npz")
        os.link("new.npz", "next.npz")
        f = made(file[:-4])
        first = threading.Thread(target=lambda f=f: or_refused(lambda: f(x)))
        first.start()
        time.sleep(delay)
        os.rename("next.npz", file)
        if CONTROL:
            first.join()
        or_refused(lambda f=f: f(x))
        first.join()
        later = [(or_refused(lambda f=f: f(x)) or [None])[0] for _ in range(3)]
        if set(later) - {None, old}:
            wrong.append(later)
verdict(
    [
        f"in {len(wrong)} of {tries} tries, later calls gave {wrong[0]} with no error. The "
        f"function's file has the loss {old}, and the other {new}"
    ]
    if wrong
    else [],
    f"in {tries} tries, later calls were refused or right",
)
