# What the fixes since 0.4.0 cost

`adhex bench larchmont --shape 256 256 128 --steps 2000` ran on a 32-core AMD EPYC guest that ran nothing else. 0.4.0 (829d7477) and 36522ed9 took turns. Each time is the whole command's.

| seconds | 0.4.0 | with the fixes |
|---|---|---|
| a gradient | 33.0, 24.4, 24.1 | 26.0, 24.8, 23.7 |
| `--kind fit --iterations 6` | 51.3, 49.3, 57.4 | 70.7, 66.3, 69.1 |

The gradient is level. The fit's median is 35% longer. The host was shared, and made the guest wait longest in 0.4.0's first run.

No fix was timed alone. [grain-5](bugs/grain-5.md), which widened the band of trial steps, is the likely cause of most of it. A fit that [tries a weak stimulus](bugs/pulls-3.md) searches twice.
