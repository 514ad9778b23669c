"""0.4.0 has archived iterations of a plug-in's fit. Every machine is lost, and the new ones have
this release, with the plug-in built again. The fit is refused, but must keep its preview. In the
control the machines keep their disks."""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from cases.operator.ops import old_program
from cases.vault.kit import ADHEX, CONTROL, lab, long_fit, until

OLD = old_program("829d7477")
with tempfile.TemporaryDirectory() as models:
    source = Path(models, "fitzhugh.hpp")
    source.write_text(re.search(r"(?s)```cpp\n(.*?)```", Path("docs/own-models.md").read_text())[1])
    for program, name in (OLD, "old"), (ADHEX, "new"):
        subprocess.run(
            [program, "models", "build", source, "--out", f"{models}/{name}"], check=True
        )
    os.environ["ADHEX_MODELS"] = f"{models}/old"
    with lab(program=OLD) as c:
        keys = json.loads((path := long_fit(c.root / "fit")).read_text())
        path.write_text(json.dumps(keys | {"model": {"name": "fitzhugh"}}))
        fit = c.submit(path)
        assert until(lambda: (s := c.status(fit)) and len(s["history"]) > 8, 200)
        had = c.status(fit)["archive"]["has"]
        c.program, os.environ["ADHEX_MODELS"] = ADHEX, f"{models}/new"
        if CONTROL:
            c.stop()
            c.start()
            c.whole()
        else:
            c.bring_back()
        assert c.catch_up()
        c.bring_back()  # A second restore might mend it.
        c.catch_up()
        code, said, _ = c("result", fit, "--preview", "--out", c.root / "preview", limit=40)
        print(c.entries(fit))
print(
    f"wardens-5 {'FAILS' if code != 0 else 'holds'}: the archive had {had}; `result --preview` "
    "exits "
    f"with {code}: {said.get('error')}"
)
sys.exit(code != 0)
