# The baseline

Commit `fc221074aad5e3e21f9fcf23ed4ac031b49daff8`, tagged `baseline`, is the first that ran the main job on real input. Later speeds are
compared with it.

`bench/ventricles.py` on the mean ventricles at 0.25 mm: 448 x 410 x 410 cells, of which 9,264,496 are simulated, in 512 blocks (297
not empty), for 4,000 steps, on 8 node processes with 1,850 MiB each. The machine had 32 cores and a load of 30 to 45 from other work.

| what | figure |
|---|---|
| seconds for the gradient | 97.7, and 108.3 for the whole command |
| peak memory of all processes | 14.66 GiB |
| computed cells for each tissue cell | 1.125 |
| cell-steps computed | 3.9 times the forward run's: memory allowed less than one recomputation needs |
| cells that crossed in the last 5% of the steps | 245,233 |
| receipt | 16,058,348,130 contributions expected, sent and applied |
| ghosts sent between nodes | 60 GB, uncoded |

On the peers' problem (128 x 128 x 64 cells, 256 steps) its gradients differed from Devito's by 4.0e-14 of their largest entry, and
from JAX's by 6.1e-15. It took 25 ns a cell-step on one core, where Devito took 42 under a like load.
