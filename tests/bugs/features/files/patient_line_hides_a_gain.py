"""A title of several settings with no space between them starts with `patient`, `subject` or
`date`.

The whole line passes as that key's one word, and its gain or rate is dropped. Right: the file is
refused until it is described. The control has the patient alone, and values in mV."""

from cases.connectors.kit import CONTROL, judge, loss, scratch, table, truth, with_leads

with scratch():
    signals = truth()[2].T
    forms = {"# patient=7;gain=200": 200 * signals, "# date=2024-03-01;rate=500": signals[::2]}
    forms = {"# patient=7": signals} if CONTROL else forms
    jobs = {
        title: table(f"ecg{i}.csv", [title, "A,B,C"], forms[title]) for i, title in enumerate(forms)
    }
    judge(
        5, {f'"{title}"': loss(with_leads(observed_signals=file)) for title, file in jobs.items()}
    )
