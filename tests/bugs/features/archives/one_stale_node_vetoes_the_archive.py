"""A new cluster of four nodes has an empty, shared archive. One node, which is no keeper, lacks the
mount. Below its mount point lies what an earlier cluster had archived there. Others must stand in
for it, so a job is taken and archived. In `control` it lacks the mount too, but has only an empty
folder there. Needs root, for the mounts."""

import shutil
import sys
import tempfile
from pathlib import Path

from cases.vault.kit import CONTROL, job, lab

with tempfile.TemporaryDirectory() as folder:
    leftover = Path(folder) / "archive"
    with lab() as c:
        c.result(c.submit(job(c.root / "rehearsal")))
        assert c.catch_up()
        c.kill()
        shutil.copytree(c.archive, leftover)
    with lab(4, mounts=True) as c:
        (blind,) = set(c.nodes) - set(c.whole()["keepers"])
        c.stop()
        if CONTROL:
            (c.archive / "cluster").mkdir(parents=True, mode=0o700)
        else:
            shutil.copytree(leftover, c.archive)
        for node in c.nodes:
            c.start(node, mounted=node != blind)
        first = c.whole()["leader"]
        c.lead_by(*(set(c.nodes) - {first, blind}))
        code, said, err = c("submit", job(c.root / "job"), limit=45)
        archived = code == 0 and bool(c.catch_up(30))
        warnings = c.whole()["warnings"]
print(
    f"ballots-1 {'holds' if archived else 'FAILS'}: `submit` exits with {code} (None: no answer in "
    f"45 s), archived: {archived}; {said.get('error', '')}; the warnings are {warnings}"
)
sys.exit(not archived)
