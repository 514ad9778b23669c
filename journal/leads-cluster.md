# Leads on the cluster, and what became of them

Models listed them, as reviewers and testers, and another settled them.

| lead | outcome |
|---|---|
| The disks' room counts nodes that are down, draining or failing, and a shared disk twice | [bounds-1](bugs/bounds-1.md) |
| Queued jobs' inputs take the room of the first job's result | bounds-1; it has a case |
| A paused gradient's result is counted against its caller's next job | bounds-1; by reading, with no test |
| No test reaches the scheduler's refusal for memory | `Memory.IsJudgedByTheSchedulerOnceAllNodesAreKnownAndItsQueueGoesOn` |
| Forty users change the leader without its death | [queues-1](bugs/queues-1.md) is one cause beside starvation |
| A link to the leader passes probes, but no assignment or save | [queues-2](bugs/queues-2.md) |
| Two dead names delay every dial | [queues-3](bugs/queues-3.md) |
| `cluster up` overwrites `threads` and `memory` | [queues-4](bugs/queues-4.md) |
| A signal as `run` starts leaves its folder | [queues-5](bugs/queues-5.md) |
| Requests reserve or expand to more memory than a node has | [queues-6](bugs/queues-6.md) |
| A sleeper with the name of a member that is down | [queues-7](bugs/queues-7.md) |
| A plug-in that is overwritten in place crashes sound jobs | Can't happen: a node loads a private copy in memory |
| A new job is refused at once when all nodes restart without its plug-in | True, and as the manual says. The refusal names the model, and no work is lost |
| The leader's own blocks can't get a piece whose holders are cut from it | By reading, the node is then [stuck](bugs/network-4.md), and the job leaves it |
| A fit's `loss` differs from that of its written fields, after crossed cells are exchanged | Not any more. In a sheet with half its cells turned, the result and its continuation both had 0.0574. The history's 0.0028 is from before the turn: the misfit is the same, and only the smoothness term differs |
| Held-out points are set aside, and flatter `held_out_rms` | Not any more: all are scored |
| `cluster.run`, or Ctrl-C, removes a refused or abandoned fit's preview | [clients-17](bugs/clients-17.md) keeps whatever has a record |
| A result says `saved` by its epoch alone, soon after a second machine has joined | By reading, the leader now looks for its pieces on two machines first. The opposite error is [slots-4](bugs/slots-4.md) |
| 1,000 nodes need 2,000 descriptors | The manual now says so |
| Tens of thousands of wide stimuli on tens of thousands of blocks take seconds in one turn of the leader | Not settled. The count is stimuli times blocks. The lease would grow until the step fits |
| One job's plan, the operator's `status` and a step-down are not cut into slices | Left: at most 0.4 s was measured, and the lease is 2 s |
| A crash note is read only when its node restarts, and the event thread's names no job | Left |
| A result that fits by under 1/32, or a fit's larger saves, can fill the disks | Left, as in [known-5](bugs/known-5.md) |
| One folder of ext4 holds only some millions of pieces | Not settled. The node then counts as full, and nothing is lost |
| A lost piece is asked of every member twice a second, and the store's patience is fixed | Not settled; it costs only time |
| False fields beside a site near a masked corner; error bars in a patch; cuts at strides of 4 and 8; fibres in the ventricles; etcd 3.5 | Not tried |
