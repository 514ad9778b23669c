# bits-1: a flipped bit in a table of rates spoilt every later job

**Found** by a model working as a tester.

**How it showed.** After one flip in a node's table for `ten-tusscher`, three later gradients were released 1e-6 off. 0.4.0 has it.

**Cause.** The table is built once in a process, and nothing checked it.

**Fix.** Each table is listed with its parity. A block checks the list with its other arrays, and a table that has changed is built again. The process counts these repairs, so every block that was alive at one fails its check, whichever of them found it. Plug-ins have their own list.

**Test.** `FlippedBits.InATableOfRatesAreFoundAndRepaired`, which needs the list, and so was not run without the fix. `flipped_bits/flipped_rate_table_spoils_every_job` was.

**Cost.** Once a node has run `ten-tusscher`, each check of a built-in cardiac block reads 1 MB more for each instruction set in use.

**Left,** by reading: a client's own table, which converts velocities, is not checked.
