"""Finds two inclusions in water from the traces of a ring of transducers."""

import json

import numpy as np
from workshop import Array, Workshop, arguments

RING_MM = 22.0
LAYER_FROM_MM = 24.0
SOURCES = 8
RECEIVERS = 64


def ring(count: int, turn: float = 0.0) -> Array:
    angles = 2 * np.pi * (np.arange(count) + turn) / count
    return np.asarray(RING_MM * np.stack([np.cos(angles), np.sin(angles), 0 * angles], axis=1))


def main() -> None:
    shop = Workshop("ultrasound", arguments(__doc__).parse_args())
    grid = shop.job["grid"]
    x, y, _ = np.indices(grid["shape"]) * grid["spacing"] + grid["origin"][0]
    depth = np.maximum(np.maximum(abs(x), abs(y)) - LAYER_FROM_MM, 0) / 8
    shop.save("damping", 4000 * depth**2)
    speed = 1500 + 80 * np.exp(-((x - 6) ** 2 + (y - 4) ** 2) / 16)
    speed -= 60 * np.exp(-((x + 7) ** 2 + (y + 5) ** 2) / 25)

    receivers = shop.save("receivers", ring(RECEIVERS, 0.5))
    pulse = {"radius": 0.6, "frequency": 250.0, "amplitude": 1.0}
    beats = [
        {"receivers": receivers, "stimulus": [pulse | {"center": center}]}
        for center in ring(SOURCES).tolist()
    ]
    model = shop.job["model"] | {"speed": shop.save("speed", speed)}
    shop.run(shop.job | {"kind": "forward", "model": model, "beat": beats}, "truth")
    recorded = [beat | {"observed": f"truth/traces_{i}.npy"} for i, beat in enumerate(beats)]
    shop.run(shop.job | {"beat": recorded}, "fit")

    history = json.loads((shop.folder / "fit/result.json").read_text())["history"]
    inside = np.hypot(x, y) < RING_MM - 2
    for row, found in ((history[0], 1500), (history[-1], shop.load("fit/speed"))):
        error = np.sqrt(np.mean((found - speed)[inside] ** 2))
        print(
            f"Iteration {row['iteration']}: residual {row['rms']:.2%} of the traces, "
            f"held out {row['held_out_rms']:.2%}; RMS error of the speed {error:.2f} m/s"
        )
    shop.print_report_path()


if __name__ == "__main__":
    main()
