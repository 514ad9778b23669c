# An error is not a loss

## The problem
A node forgot each copy that it had failed to read, and then answered that it had none. Five seconds of failed reads on three nodes
refused a running fit for good. Reading the source showed two more of the kind: a listing that failed at the start looked like an empty
disk, and a failed `stat` like a missing file.

## The choice
The disk now tells an error from an absence. A copy stays listed through errors, and its node answers that it can't tell, which the
search treats as it does silence. With that, the trial's fit and result were both fetched.

A missing file is the hard case. Never believing it leaves a job waiting for ever on files that were deleted. Believing it at once
refuses a job while a folder is being moved. It is believed after 10 s, a figure that was chosen and not measured, and each later read
still looks.

## Results that are gone
The leader asks the holders which of a finished job's pieces they list, and searches only for the rest. The verdict is kept in memory.
Recording the job as refused would have made its remaining pieces garbage, although a forgotten machine can still come back.

## One host
A machine's name was a hash of the host's addresses at the node's start, so a new address made a second machine. The boot id was
rejected without a trial, since machines restored from one memory image share it. A node now takes the name of the nodes that already
run in its network namespace, which they show as abstract Unix sockets.
