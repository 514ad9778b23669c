"""On one link, between two of a job's nodes, a broken firewall resets each connection once it
has carried 40 KB. So short messages pass, and long ones never do. The job fits without either
node: it may be late, and must end with the calm run's bits. With `control` that link drops
everything. Needs connection tracking in the kernel."""

from cases.harness.hosts import lab
from cases.network.net import CONTROL, brief, plain, up, verdict, watch

with lab(5) as c:
    leader = up(c)["leader"]
    path = plain(
        c.root / "job.toml", kind="forward", shape=(256, 256, 2), blocks=(4, 4, 1), steps=800
    )
    # A thin periodic sheet has many messages for each block. That only makes the refusal come
    # sooner.
    path.write_text(
        path.read_text()
        .replace("radius=1.2", "radius=15")
        .replace("[time]", "periodic=[false,false,true]\n[time]\nround_steps=16")
    )
    calm = c.result(c.submit(path), limit=90)
    assert calm["rc"] == 0, calm
    id = c.submit(path)
    s = watch(c, id, lambda s: s["phase"] == "forward" and s["step"], 30)
    a, b = [n for n in s["nodes"] if n != leader][:2]
    c.cut(
        [a],
        [b],
        "drop"
        if CONTROL
        else "ip protocol tcp tcp dport 7460 ct bytes > 40000 reject with tcp reset",
    )
    s = watch(c, id, lambda s: False, 150)
    verdict(
        s["state"] == "done" and c.result(id).get("bits") == calm["bits"],
        f"{a} and {b}: {brief(s)}; {[r['cause'] for r in s['recoveries']]}; warnings: "
        f"{c.status()['warnings']}",
    )
