"""An ECG's title says that its samples are 2 ms apart, and the job's are 1 ms apart. It is refused,
or read at its own times. The control's title says so as `# fs = 500 Hz`."""

from cases.files.probe import Run, loss, main, printed, right_or_refused, with_beat
from cases.public.kit import IS_CONTROL, LEADS, ecg, run_on

TITLES = ["Interval=\t{s} s", "{ms} msec/sample", "Sampling interval: {ms} ms", "# {hz} Hz"]
TITLES += ['# {{"sampling rate": {hz}}}']


def findings():
    job, rows = ecg()
    for form in ["# fs = {hz} Hz"] if IS_CONTROL else TITLES:
        title = form.format(s=0.001, ms=1, hz=1000)
        run = run_on(job, [title, "\t".join(LEADS)], rows[:30], "\t")
        if form == "# {hz} Hz":  # It does not say what has that frequency.
            run = Run(with_beat(job, **printed(run.error)))
        yield run.code == 0 and loss(run) < 1e-12, f"{title!r}, which agrees: exit {run.code}"
        title = form.format(s=0.002, ms=2, hz=500)
        run = run_on(job, [title, "\t".join(LEADS)], rows[::2], "\t")
        yield right_or_refused(
            f"loss under {title!r}, notes {run.notes}", run, loss, 0, 1e-2, "interval|rate"
        )


main("stated_interval_is_ignored", findings())
