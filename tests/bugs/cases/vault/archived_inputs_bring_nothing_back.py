"""A running cluster is given an archive as the manual says, but the node that computed a finished
job has not mounted the folder. So its result can't be written, and `status` says that the archive
has its inputs. After the loss of every machine such a job must run again, with the same digest. In
`control` all nodes have the mount. Needs root, for the mounts."""

from cases.vault.kit import CONTROL, conclude, job, lab, until

with lab(mounts=True) as c:
    with_archive = c.file.read_text()
    c.stop()
    c.file.write_text(with_archive.replace("archive = ", "# archive = "))
    c.start()
    c.whole()
    for seed in range(20):
        c.one("cluster", "drain", "n0")
        id = c.submit(job(c.root / f"job{seed}", seed=seed, blocks=(1, 1, 1)))
        digest = c.result(id)
        c.one("cluster", "resume", "n0")
        home = next(c.dir.glob(f"nodes/*/data/pieces-1/precious-{id}-*")).name[-2:]
        if home != "n0":
            break
    c.stop()
    c.file.write_text(with_archive)
    c.start(*(node for node in c.nodes if node != home))
    c.start(home, mounted=CONTROL)
    while c.whole()["leader"] == home:
        until(lambda: "keeper" not in str(c.whole()["warnings"]))
        c.stop(home)
        until(lambda: (s := c.status()) and s["leader"] != home)
        c.start(home, mounted=CONTROL)
    until(lambda: c.one("status", id)["archive"]["has"] == "the result", 15)
    has = c.one("status", id)["archive"]["has"]
    print("the archive has:", has, c.status()["warnings"])
    print(c.bring_back())
    back = c.result(id)
    conclude(
        has and back != digest and f"the archive was said to have {has}, and gave: {back}",
        f"the archive had {has or 'nothing'}, and gave that",
    )
