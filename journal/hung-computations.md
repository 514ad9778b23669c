# A hung computation costs a thread and an epoch

## The problem
Every detector of failure listened for silence. A node whose compute thread hangs still answers from its event thread, so its
neighbours' questions were answered with "not sent yet", and the job waited for ever. Users' models run on those threads, so an
endless loop is an ordinary bug and not only a broken machine.

## Options
Only the third was built; the others fail by argument.

| option | why not, or why |
|---|---|
| The driver ends the epoch when no block has advanced for long. | It can't tell a hang from a job that waits for a disk or for its turn on a shared node. The next epoch would find the thread still taken. |
| The node stops itself. | A model that always hangs would move from node to node and stop the whole cluster. |
| The pool times each running task, replaces its thread, and tells the task's owner. | Waiting is not counted. The failure goes the way of a failed check: a new epoch, and a refusal after three in a row. |

The limit is a minute plus 500 times the task's estimate, so that it never fires on a slow machine. It is counted in ticks of the
event thread, or a node that wakes from a long pause would give up every task that it was running.

## What it leaves
A machine on which every task hangs gets jobs refused, with its name, instead of being avoided.

On real processes, a compute thread that was frozen by ptrace inside a task cost one epoch: the job was done 66 s later, with the
undisturbed digest. A first try froze the thread without looking where it was, and nothing had been noticed after 110 s. It was
probably between tasks, which the pool does not time.
