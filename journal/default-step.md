# The step of a job that gives only a duration

It was 0.9 of the stable step, and at most 0.1 ms. That cap was chosen for Mitchell-Schaeffer cells. We measured when a front reaches the
end of a 12 mm strip with `sigma_l = 0.133`, in ms:

| model | spacing, mm | chosen step | at that step | at 0.02 | at 0.01 | at 0.002 |
|---|---|---|---|---|---|---|
| `mitchell-schaeffer` | 0.25 | 0.1 | 37.40 | 36.71 | 36.63 | 36.56 |
| `aliev-panfilov` | 0.25 | 0.1 | 84.44 | 84.15 | 84.12 | 84.09 |
| `ten-tusscher` | 0.1 | 0.034 | 20.35 | 19.77 | 19.35 | 19.01 |
| `ten-tusscher` | 0.2 | 0.073 | 22.96 | 20.97 | 20.59 | 20.28 |
| `ten-tusscher` | 0.5 | 0.1 | 27.39 | 25.95 | 25.77 | 25.62 |

ten Tusscher's fronts were 7 to 13% late. At 0.5 mm its voltage also peaked at 40 mV, against 29 at 0.02 ms and 27 at 0.002.

Each model now has its own longest step, and ten Tusscher's is 0.02 ms: 1 to 4% late, for 1.7 to 5 times the steps. A cap of
0.3 over the stiffness gives about the same for both models with no new field. But it would change the step, and so the bits, of every
Mitchell-Schaeffer job with a `tau_in` or a bound on it below 0.29 ms.
