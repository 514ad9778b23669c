"""S1-S2: paces a strip once, and measures its restitution with premature beats from that state."""

import adhex
import numpy as np

CYCLE = 600.0  # ms between two S1 stimuli.
PACED_BEATS = 4
EARLIEST = 250.0  # The paced state is taken so long after the last S1.
INTERVALS = [600.0, 450.0, 380.0, 340.0, 250.0]  # From the last S1 to S2.
FAR_CELL = (70, 4, 0)

STRIP = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [80, 8, 1], "spacing": 0.25},
        "time": {"dt": 0.04},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
    }
)


def stimulus(start: float) -> dict[str, object]:
    return {"lo": [0, 0, 0], "hi": [1, 2, 0], "start": start, "duration": 2, "amplitude": 0.5}


def main() -> None:
    train = [stimulus(CYCLE * beat) for beat in range(PACED_BEATS)]
    paced = adhex.run(
        STRIP.replace(
            time={"duration": CYCLE * (PACED_BEATS - 1) + EARLIEST},
            beat=[{"stimulus": train, "final_state": True}],
        )
    ).final_state()

    # Each beat starts from the paced state, with its clock at 0.
    beats = [
        {"initial": paced, "stimulus": stimulus(interval - EARLIEST), "repolarisation": True}
        for interval in INTERVALS
    ]
    # An S2 that comes too early starts no front, which here is a finding and not a mistake.
    result = adhex.run(STRIP.replace(time={"duration": 750}, beat=beats, accept=["no-capture"]))
    for beat, interval in enumerate(INTERVALS):
        duration = result.apd(beat)[FAR_CELL]
        found = "blocked" if np.isnan(duration) else f"APD {duration:.1f} ms"
        print(f"S2 after {interval:.0f} ms: {found}")


if __name__ == "__main__":
    main()
