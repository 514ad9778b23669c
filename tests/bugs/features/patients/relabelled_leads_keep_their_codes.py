"""In a DICOM record, the electrodes of V5 and V6 were moved to the back. Those channels keep their
codes, and have the `ChannelLabel` V7 and V8.

They must not be written as V5 and V6 in silence. They may be written as V7 and V8, left out with a
note, or refused. In the control the electrodes and labels are the usual ones."""

from cases.reported import kit

with kit.scratch():
    labels = dict(zip(kit.LEADS, kit.LEADS, strict=False))
    if not kit.CONTROL:
        kit.VIEWS[-2:] = (0.6, 0.08, 0.35), (0.35, 0.05, 0.45)
        labels |= {"V5": "V7", "V6": "V8"}
    record = kit.save_dicom(
        kit.strip()[0], {lead: {"ChannelLabel": label} for lead, label in labels.items()}
    )
    code, said = kit.command("ecg", record, "--out", "beat.csv")
    assert code == 0 or not kit.CONTROL, said
    names = list(kit.read_beat()) if code == 0 else []
    is_wrong = not kit.CONTROL and ("V7" not in said and (code or "V5" in names))
    kit.verdict(
        "reported-4", is_wrong, f"exit {code}; the leads are {names}; it says: {said[:150]}"
    )
