"""A clean strip at 90 a minute has wide complexes of 0.5 mV, and late T waves of 0.9 mV.

The written beat must begin at a QRS complex, or the record must be refused. The control has T waves
of 0.25 mV."""

from cases.reported import kit

with kit.scratch():
    shape = {
        "size": 0.38,
        "width": 1.64,
        "t_size": 0.55 if kit.CONTROL else 2.0,
        "t_at": 0.41,
        "t_width": 0.041,
    }
    values, onsets = kit.strip(0.67, **shape)
    code, said = kit.command("ecg", kit.save_wfdb(values), "--out", "beat.csv")
    if code:
        assert not kit.CONTROL, said
        kit.verdict("reported-1", False, f"refused: {said}")
    error = kit.error_of(kit.read_beat(), **shape)
    found = next(line for line in said.splitlines() if "median of" in line)
    kit.verdict(
        "reported-1",
        error > 0.2,
        f"exit 0; its start is {error:.0%} from the complex. Those begin at {onsets[:2].round(2)} "
        f"s; it says: {found[:60]}",
    )
