"""A fit of sigma_t continues a fit of sigma_l, so its result hands that field on. One bit of its
inputs flips in the archive, and all machines are lost. After the restore, `result` must give the
same arrays, refuse, or at least say what is lacking. In the control no bit flips."""

import numpy as np
from cases.tending.kit import CONTROL, archived, conclude, edit, flip, job, lab

with lab() as c:
    first = c.root / "first"
    c.one("run", job(c.root / "one", "fit", 0, iterations=3, pinned=True), "--out", first)
    more = {"parameters": ["sigma_t"], "bounds": {"sigma_t": [0.02, 0.2]}}
    path = job(c.root / "two", "fit", 1, iterations=3, pinned=True, continue_from=str(first))
    id = c.submit(edit(path, lambda keys: keys["fit"].update(more)))
    before = c.one("result", id, "--out", c.root / "before")
    assert c.catch_up()
    c.destroy()
    field = np.load(first / "sigma_l.npy")
    value = field[7, 5, 2].tobytes()
    pack = next(p for p in archived(c, id, "inputs*.pack") if value in p.read_bytes())
    if not CONTROL:
        flip(pack, pack.read_bytes().index(value))
    c.start()
    assert c.records("restore", "--archive")[0] == 0
    c.whole()
    code, after, said = c("result", id, "--out", c.root / "after")
    if code != 0:
        assert code == 3 and not CONTROL, (code, after, said)
        conclude("tending-1", "", "the result is refused")
    changes = []
    for file in sorted((c.root / "after").glob("*.npy")):
        old, new = np.load(c.root / "before" / file.name), np.load(file)
        if holes := int(np.isnan(new).sum() - np.isnan(old).sum()):
            changes.append(f"{file.name} has {holes} new NaNs")
        elif not np.array_equal(old, new, equal_nan=True):
            changes.append(f"{file.name} is up to {np.nanmax(abs(new - old)):.2g} off")
    is_told = after["notes"] != before["notes"] or not after["saved"]
    conclude(
        "tending-1",
        changes
        and not is_told
        and f"`result` exits with 0, with the same digest and no note, but {', '.join(changes)}",
        "the arrays are the same, or the loss is told",
    )
