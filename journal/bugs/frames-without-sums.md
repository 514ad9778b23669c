# A result that waited for room lost its last frames

**Found** by a model that worked as a tester. It ran simulated jobs on disks of many sizes, each barely larger than the result. 0.5.0 has the same fault.

**How it showed.** A gradient of eight beats ended as `done`, but four of its eight frames could not be fetched. They were on two machines all the time.

**Cause.** A piece's name holds the sum of its bytes, and nodes reported sums only up to their last complete save. A result that has waited 4 s for room makes a record that frees the checkpoints, and that names every frame.
So it named those after the last complete save without their sums, and the result took these names over. A job that withholds its steps has no complete save, so all its frames were exposed.

| option | outcome |
|---|---|
| Number that record before the first frame whose sum is unknown | What failed saves wrote after that frame would keep the result's room. Rejected by reading |
| Report frames' sums always | Every report of an unsaved movie would repeat them all. Not built |
| **Report them once a stage is done** | Chosen. The driver has then heard them all before it waits for the result |

**Wrong guess.** The audit said "synced on 0 machines", so the frames were at first thought to be unwritten.

**Test.** `Outputs.AResultThatWaitsForRoomKeepsTheFramesThatFollowTheLastSave`. The earlier test of this record had a save after its last frame.
