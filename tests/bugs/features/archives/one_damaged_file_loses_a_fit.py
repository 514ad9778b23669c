"""A fit's archive has two states. Each of its last packs in turn is emptied, and the fit must
still go on from an iteration. `control` empties entries instead."""

import shutil

from cases.archives.kit import run_to
from cases.bounds.kit import CONTROL
from cases.known.kit import end, scratch

with scratch() as folder:
    run_to(folder, 14)
    sound = (folder / "archive").rename(folder / "sound")
    lost = []
    for file in sorted(sound.glob("*/progress-*.entry" if CONTROL else "*/progress-*.pack"))[-4:]:
        copy = shutil.copytree(sound, folder / "archive") / file.relative_to(sound)
        copy.write_bytes(b"")
        lost += [f"{file.name} took all iterations"] * (run_to(folder, 2) == 0)
        shutil.rmtree(folder / "archive")
end(lost, "it goes on from an iteration")
