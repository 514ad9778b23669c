# The whole fit on real machines

## The questions

One host can't show what a fit waits for when its machines are small, uneven and a network apart. So:

1. Where does the default planted fit's time go at an eighth of the full size, on 7 machines, after the fixes since 0.6.0?
2. After the changes for speed, how long do that fit and the full-size one take, and where does the time go then?
3. At full size, does the fit still dig false scars (fullsize-1), outgrow its plan (fullsize-2), or save too rarely (fullsize-3)?
