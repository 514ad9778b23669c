# pulls-3: slightly stronger weak site still digs a scar

**Found** by a model working as a tester. It is open.

**How it showed.** A pinned site that is only a little too weak digs a false scar, which is trusted and "Converged". Weaker sites are now named.

**Test.** `pulls/slightly_stronger_weak_site_still_digs_a_scar`, which is expected to fail.
