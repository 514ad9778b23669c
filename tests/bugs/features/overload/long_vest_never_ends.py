"""A forward job with 252 electrodes and 8,400 samples, just over 2^21 values and a quarter of the
limit, must end on one thread. With `control` it has 8,300 samples."""

from cases.harness.hosts import lab
from cases.tracks.kit import CONTROL, tissue, verdict

with lab(1) as c:
    path = tissue(
        c.root / "job.json",
        [16, 16, 1],
        [1, 1, 1],
        samples := 8300 if CONTROL else 8400,
        [{"stimulus": [{"lo": [0, 0, 0], "hi": [999, 1, 0], "duration": 2, "amplitude": 0.5}]}],
        signals={"positions": [[n % 18 / 4, n // 18, 20] for n in range(252)]},
        time={"dt": 0.05, "steps": samples, "trace_interval": 0.05},
    )
    ran = c("run", path, "--threads", 1, "--out", c.root / "out", limit=75)
    verdict("tracks-4", ran["rc"] == 0, f"`run` gave {ran['rc']}: {ran['err'][-120:]!r}")
