"""Two zones: h0 and h2 in `a`, and h1 in `b`. A firewall blocks etcd's port on h1, whose node stays
up. Jobs must then wait, or else outlive the loss of zone `a`. Once the port is open, they must
work."""

from cases.harness.hosts import job, until
from cases.witness.kit import CONTROL, lose_zone_a, verdict, zoned


def confirm(c, number, limit):
    """The job's id and its result, as far as they come in time."""
    file = job(c.root / f"job{number}", seed=number)
    sent = c("submit", file, "--queue", f"/q{number}", limit=limit)
    if sent["rc"] != 0 or not sent["out"][0]["saved"]:
        return {}
    return {sent["out"][0]["id"]: c.result(sent["out"][0]["id"], limit=limit).get("bits")}


def block(c):
    if not CONTROL:
        c.rule("h1", "tcp dport 7461 drop", "tcp sport 7461 drop")
        until(lambda: "etcd" in c.node("h1")["note"], 20)


with zoned("aba") as c:
    c.up()
    block(c)
    c.heal()
    kept = confirm(c, 0, 60)
    if not any(kept.values()):
        verdict(False, "no result came, though both zones work again")
    assert until(lambda: not c.warnings() and len(c.pids("h1")) > 1, 40), c.warnings()

    block(c)
    for number in (1, 2, 3):
        kept |= confirm(c, number, 8)
    assert c.node("h1")["state"] == "up", "zone b must stay up"
    lose_zone_a(c)
    after = {id: c.result(id, limit=30) for id in kept}
    lost = [
        id for id, got in after.items() if got["rc"] != 0 or kept[id] not in (None, got["bits"])
    ]
    verdict(
        not lost,
        f"of {len(kept)} jobs confirmed while two zones were up, {len(lost)} went with zone a; "
        f"{sum(bool(kept[id]) for id in lost)} of those had been released",
    )
