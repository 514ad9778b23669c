"""A table has no column of times, and the title `sampling frequency: 500 Hz`, which is one of the
manual's forms.

It states its rate, so it needs no `--rate`. The control gives that option."""

from cases.patient import kit

with kit.scratch():
    kit.save_table("record.csv", kit.LEADS, kit.strip().T, titles=["sampling frequency: 500 Hz"])
    code, said = kit.command(
        "ecg", "record.csv", "--out", "beat.csv", *["--rate", 500] * kit.CONTROL
    )
    kit.verdict(
        "patient-17", code or "10 s at 500 Hz" not in said, f"exit {code}: {said.splitlines()[0]}"
    )
