# bits-3: a flipped bit in the driver's history changed a fit

See [bits-2](bits-2.md), which has the same cause and fix.
