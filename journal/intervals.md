# Intervals on a prediction

## The problem
A fit gave no interval on what it predicts. Its error bars did not serve: a run of their low and high fields gave a band of 6.8 ms, where the error was 0.5.
And an isotropic fit of a 2:1 sheet said "Converged", and missed a new site by 9 ms RMS.
