# A race that changed the gradient, and why no test saw it

## How we knew
Three runs of one job on 120 machines gave three digests, with one loss. Each receipt balanced. Looking back, one of five runs on
28 machines had another hash in its receipt, and a pair with smaller blocks had two digests. We had compared only the digests' first
characters in the five, and not the pair at all. No release had the fault.

## The cause
Idle threads had begun to share a fold, each taking some planes. A line adds its last element's sum to the next line in memory. For a
plane's last line that sum is zero, and the next line is the next plane's first. The thread read that value and wrote it back, and so
could undo another thread's write in between. It showed in at least two of seven runs on 28 machines, and in two of three on 120.

The ledger can't see this: it checks that what was sent was applied. Recomputation checks the forward state, and nothing repeats the reverse pass.

## Why the tests passed
A fold is shared from 16,384 lines on. The thread sanitizer's jobs were all smaller, and the tests of equal bits on larger blocks run far
too few folds. Three local runs with 3, 8 and 13 threads agreed. The runs before the change, on 16 machines, all agreed too, which left two
commits to read. The sanitizer then named the line in 4 s, on a block of 64 x 64 x 64.

## The fix
A zero is not added (344c5c5). Three runs on the 120 machines then gave one digest and one receipt, those of the first run before.
The thread sanitizer now also runs jobs whose threads share folds, lists, links and saves; the first of them fails without the fix.
Work that is shared only above some size needs a sanitized job above that size.

At first the vector kernels were left out, for one read past a slice's last live line, which no element uses. A sanitized build now skips that read
(ffbf599), and reports it if it is put back. The kernels then take some 60 times as long, and the three large jobs 3 minutes of processor time.
