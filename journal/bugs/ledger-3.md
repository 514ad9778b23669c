# ledger-3: a flipped bit in the driver's history changed a fit

See [ledger-2](ledger-2.md), which has the same cause and fix.
