# leads-5: a restart hid that pieces had one copy

**Found** by a model, following up other reviews' leads.

**How it showed.** A cluster grew from one machine, whose node then restarted. A fit showed as saved while 154 of its 176 pieces were on that machine alone.

**Cause.** That second copies were due was known only to the process that had seen the cluster grow.

**Fix.** In a cluster that was made with one machine, a new process says that they are due until a whole survey has found none missing. Once a node's record says that they are made, the leader leaves it so; later restarts therefore unsave nothing. A node that knows of the second machine also refuses a write from one that still takes one copy for enough.

**Test.** `OneMachine.ThatRestartsStillKnowsThatItsPiecesLackCopies`, and the case `restart_hides_single_copies`.

**Cost.** None.
