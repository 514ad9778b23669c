"""The electrodes of docs/predicting.md, from a torso model in m, cm or um. A twelve-lead ECG whose
limb electrodes lie inside the heart, or 100 m away, must be doubted. The control gives mm, for a
rabbit's torso and for one five times as large."""

import adhex
import numpy as np
from cases.clinic.kit import CONTROL, ECG, pace, ventricle
from cases.fits.common import main


def findings(cluster):
    heart = ventricle(duration=70.0, trace_interval=1.0)

    def run(factor):
        signals = ECG | {"positions": (factor * np.array(ECG["positions"])).tolist()}
        return cluster.run(
            heart.job("forward", [{"stimulus": [pace(5, 9, -2, radius=3)]}], signals=signals)
        )

    true = run(1).signals(0)
    for unit, factor in (
        {"mm": 1, "mm, larger": 5} if CONTROL else {"m": 1e-3, "cm": 0.1, "um": 1e3}
    ).items():
        try:
            result = run(factor)
        except adhex.BadInputError as error:
            yield not CONTROL, f"in {unit}: {error}"
            continue
        alike = np.corrcoef(result.signals(0).ravel(), true.ravel())[0, 1]
        size = np.linalg.norm(result.signals(0)) / np.linalg.norm(true)
        yield (
            CONTROL,
            f"in {unit}: {size:.2g} of the ECG's size, correlation {alike:.2f}, notes "
            f"{result.info['notes']}",
        )


main(findings)
