# Six leads on last copies

Models that tested 0.5.0 left these, most of them from reading. Each test below but the last two failed before its fix.

## A damaged copy was counted for one try only

In the simulator's seed 8130046, `status` warned of nothing while a result had one copy. Two holders dropped damaged copies while the third was cut off. Each tried once to fetch the piece, and then left it to the third's survey, which comes once a minute.

`store/mender` now keeps such a piece in the shortfall, and tries again every 2 s. It stops once the piece is stored, is on two other machines, is known to be lost, or is garbage.
The last of these needs the leader. While any node is down, a freed piece is only "unreachable". Retries alone would then warn for ever, and that warning keeps the dead node from being forgotten. So the mender's pieces go into the node's reviews.
Keeping the dropped copy listed as "gone" would have done the same, but changes what every reader of the list sees. It was not built. Tests: `Mending.*`.

## A repeated submission was confirmed with one keeper

`submit --key` found its job before it asked whether two machines were there, and so printed an id that one disk could take. The first answer may never have come, so a repeat is a confirmation too.
The question is now asked where any submission is answered. That also covers a machine that goes while the inputs are looked for. Test: `SecondCopies.ARepeatedSubmissionWaitsForTwoMachinesAsANewOneDoes`.

## A node was forgotten with the last copy of a running job's frame

`PieceSearch` skipped the saves of running jobs, since they are freed during the search. It now looks for each item of the last and of the shown save, and misses one only if the job still names it afterwards. Tests: `TurnoverBesideAJob.*`.
No record lists the arrays of a job that a `restore` forgot, so no node is forgotten by time until the operator has removed those jobs.

## A damaged array passed for a written result

With an archive, `Future.write` and `adhex run` took a folder for their result if its `result.json` matched and its arrays' files existed.
`formats::fault_of_arrays` now writes the arrays again in the temporary folder, and compares the bytes. Sizes alone would miss a flipped bit, and checksums in `result.json` would be missing from earlier releases' folders.
The cost is one more download, in a repeated run only. Test: `test_a_damaged_array_does_not_pass_for_the_result`.

## A drain left the backups behind

The records that a `restore` replaces are kept in `records/set-aside`. A node called itself drained while it held them, so replacing the machines one by one dropped them all.
`store/backups` now copies each to two machines that stay, keepers first, before the node counts as drained or handed over. Test: `Repair.ADrainHandsOnTheBackupsThatWereSetAside`.

Two cures were rejected. Holding the drain until the operator moves the files would stop unattended drains. Copying backups to every keeper all the time would bring back those that the operator has deleted.
So backups are not repaired after a machine's death: they go if all their holders die. That was changed for [admin-13](bugs/admin-13.md).

## A step that was first seen with one copy: no fault

In a load under faults, a step was on two machines just before a loss, and `status` first showed it after the loss. A machine that dies between its sync and the record can't be known to be dead before the limit of silence.
`SecondCopies.AStepWhoseHolderDiesAsItIsRecordedIsSoonOnTwoMachinesAgain` cuts a holder's power at that instant. The step is shown, and all its pieces are on two machines again within 5 s. Once a loss is known, the simulator's audit requires two copies of every newly shown step.
In the load the single copy lasted 15 s, on starved cores. That record was not kept, so this delay is not traced.
