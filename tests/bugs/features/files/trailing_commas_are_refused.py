"""A table of eight named leads ends each line with a comma, as many exports do.

It must give the beat. The control has no such commas.
"""

from cases.patient import kit

EIGHT = [0, 1, *range(6, 12)]

with kit.scratch():
    names = [kit.LEADS[number] for number in EIGHT]
    kit.save_table("record.csv", names, kit.strip()[:, EIGHT].T, end="" if kit.CONTROL else ",")
    code, said = kit.command("ecg", "record.csv", "--rate", 500, "--out", "beat.csv")
    beat = {} if code else kit.read_beat("beat.csv")
    kit.verdict(
        "patient-13",
        [*beat] != names or not 1 < beat["V5"].max() < 1.6,
        f"exit {code}: {said.splitlines()[0]}",
    )
