"""Near a fit, the gradient of a recorded ECG is far over 1e-12 from `--reference`.

The recording is the job's own twelve leads, with sigma_l a little off, as in an optimiser's last
steps. The control records the voltage at receivers instead, with the same sigma_l.
"""

from cases.grain.kit import end, errors, is_control, run

stimulus = [{"center": [1, 1, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]
limbs = [[-200, 150, 50], [200, 150, 50], [50, -400, 0]]
chest = [[-30 + 25 * i, -10 - 5 * i, 60 - 4 * i] for i in range(6)]
job = {
    "kind": "forward",
    "grid": {"shape": [48, 40, 1], "spacing": 0.25},
    "time": {"dt": 0.05, "steps": 1000},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
}
beat = {"stimulus": stimulus}
if is_control():
    beat["receivers"] = [[x, y, 0] for x in (3, 6, 9) for y in (2, 5, 8)]
    kind = "traces"
else:
    names = ["RA", "LA", "LL", "V1", "V2", "V3", "V4", "V5", "V6"]
    job["signals"] = {"positions": limbs + chest, "names": names, "leads": "12-lead"}
    job["time"]["trace_interval"] = 1.0
    kind = "signals"
beat[f"observed_{kind}"] = run(job | {"beat": [beat]})[f"{kind}_0"]

worst = {}
for off in (1e-4, 1e-6, 1e-8):
    tissue = {"sigma_l": 0.3 * (1 + off), "sigma_t": 0.12}
    near = job | {"kind": "gradient", "tissue": tissue, "beat": [beat]}
    found = errors(run(near), run(near, "--reference"))
    worst[off] = max(value for name, value in found.items() if name.startswith("grad_"))
end(
    max(worst.values()) > 1e-12,
    "; ".join(f"sigma_l {off:g} off: {miss:.1e} from the reference" for off, miss in worst.items()),
)
