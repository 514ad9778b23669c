"""Whatever reads the progress of `adhex run` goes away, as when `ssh HOST adhex run ...` loses
its connection or a pager is closed. The fit's finished iterations are written all the same. The
control is a hangup, with the reader still there."""

import json
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
from cases.files.probe import ADHEX, control, main, sheet, with_beat


def findings():
    truth = np.full((96, 96), 0.3)
    truth[40:70, 30:60] = 0.15
    np.save("truth.npy", truth)
    job = sheet((96, 96, 1), duration=100)
    np.save(
        "times.npy",
        control(job | {"tissue": {"sigma_l": "truth.npy", "sigma_t": 0.12}})["activation_0"],
    )
    fit = {
        "parameters": ["sigma_l"],
        "bounds": {"sigma_l": [0.05, 0.5]},
        "iterations": 60,
        "regulariser": "smoothness",
        "smoothness": 1e-6,
    }
    Path("fit.json").write_text(
        json.dumps(with_beat(job, observed="times.npy") | {"kind": "fit", "fit": fit})
    )

    words = [ADHEX, "run", "fit.json", "--out", "out", "--threads", "2"]
    run = subprocess.Popen(
        words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    try:
        assert any(line.split()[:1] == ["10"] for line in run.stdout), (
            "the fit ended before its tenth iteration"
        )
        if "control" in sys.argv[1:]:
            run.send_signal(signal.SIGHUP)
            run.stdout.read()
        run.stdout.close()
        code = run.wait(200)
    finally:
        run.kill()
    kept = [
        len(json.loads(file.read_text())["history"]) - 1
        for file in Path().glob("[oa]*/result.json")
    ]
    ending = f"dies of {signal.Signals(-code).name}" if code < 0 else f"exits with {code}"
    yield (
        max(kept, default=0) >= 10,
        f"after 10 iterations the command {ending}, and has written {kept or 'nothing'}",
    )


main("lost_reader_loses_a_fit", findings())
