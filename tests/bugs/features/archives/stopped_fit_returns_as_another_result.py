"""A fit is stopped, and its result is fetched and shown as archived. Every machine is lost, and one
bit of the result's entry has flipped. The fit must come back with the same bits, or as a lost
result: it may neither end otherwise nor run on. `control` flips no bit."""

import sys

from cases.vault.kit import CONTROL, job, lab, until

with lab() as c:
    keys = {"iterations": 5000, "smoothness": 0, "pinned": True}
    fit = c.submit(job(c.root / "fit", "fit", 0, (20, 16, 4), 700, (1, 1, 1), **keys))
    assert until(lambda: (s := c.status(fit)) and len(s["history"]) > 20)
    c.one("stop", fit)
    before = c.result(fit)
    assert until(lambda: c.status(fit)["archive"]["has"] == "the result") and c.catch_up()
    c.kill()
    print(c.entries(fit))
    if not CONTROL:
        (entry,) = c.archive.glob("cluster/*/*/result-*.entry")
        content = bytearray(entry.read_bytes())
        content[len(content) // 2] ^= 1
        entry.write_bytes(content)
    print("the restore says:", c.bring_back())
    after = c.result(fit, limit=20)[:32].strip()
    state = c.status(fit)["state"]
holds = after == before or state == "refused"
print(f"shelves-4 {'holds' if holds else 'FAILS'}: {before} became {after!r}; the fit is {state}")
sys.exit(not holds)
