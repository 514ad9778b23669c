# orders-4: a replaced lone keeper did not ask the nodes that it took for down

**Found** by a model, as what the fix of [lines-1](lines-1.md) left.

**Seen**, by reading. In a cluster that lists only its first machine, that machine fails during a `restore`, is replaced, and boots again. The keepers ask its successor, not it. On real nodes it gave way within 2 s, but only since it asked the others before it had marked them down.

**Cause.** A lone keeper asked only listed keepers, and members that are up.

**Fix.** It also asks one member that is down, every 2 s.

**Test.** `Lines.ALoneKeeperAsksMembersThatAreDown`.

**Cost.** None.

**Left.** A disk from the machine's time alone, or an empty one, names no other node, and can't differ from a cluster of one machine. It saves nothing, and says so. The manual now says to list other nodes before replacing that machine.
