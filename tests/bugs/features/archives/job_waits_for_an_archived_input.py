"""A gradient with its own archive runs on a lasting cluster of ten nodes. Eight die, and two
keepers stay. The archive has its inputs and a step, so it must go on. In the control one dies."""

from cases.harness.cluster import cluster
from cases.outside.kit import CONTROL, wait, write_fit
from cases.suspects.kit import archived_run

with cluster(10) as c:
    grid = {"spacing": 0.25, "blocks": [10, 2, 1]}
    job = write_fit(c.root, 0, steps=4000, grid=grid, resources={"save_every": 1000})
    run, id = archived_run(c, job, "--archive-every=0")
    try:
        assert wait(lambda: list(c.root.glob("archive/*/progress*.entry")))
        assert list(c.root.glob("archive/*/inputs*.entry"))
        c.kill(*c.nodes[9 if CONTROL else 2 :])
        holds = wait(lambda: run.poll() is not None, 80) and run.returncode == 0
        status = {} if holds else c.one("status", id)
    finally:
        run.kill()
said = "it ended" if holds else f"after 80 s: {status['note']}; archive: {status['archive']['has']}"
print(f"errands-6 {'holds' if holds else 'FAILS'}: {said}")
raise SystemExit(not holds)
