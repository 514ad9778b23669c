"""A table of eight leads has tabs, and whole microvolts as a spreadsheet shows them: 950, and then
1,020.

adhex does not understand thousands separators, so it must refuse the table, or else read it right.
The control has none."""

from pathlib import Path

from cases.patient import kit

EIGHT = [0, 1, *range(6, 12)]

with kit.scratch():
    values = 2 * kit.strip()[:, EIGHT]
    rows = [[f"{kit.LEADS[number]} (uV)" for number in EIGHT]]
    rows += [
        [format(1000 * value, ".0f" if kit.CONTROL else ",.0f") for value in row] for row in values
    ]
    Path("record.txt").write_text("".join("\t".join(row) + "\n" for row in rows))
    code, said = kit.command("ecg", "record.txt", "--rate", 500, "--out", "beat.csv")
    if code:
        assert not kit.CONTROL, said
        kit.verdict("patient-10", False, f"refused: {said}")
    peak, true = kit.read_beat("beat.csv")["V5"].max(), values[:, 6].max()
    kit.verdict(
        "patient-10",
        abs(peak / true - 1) > 0.1,
        f"exit 0; the R wave of V5 has {peak:.2f} mV, and the record's {true:.2f} mV",
    )
