# patches-4: blanked front still lends trust

**Found** by a model working as a tester. It is open.

**How it showed.** Electrograms that are blanked while the front passes lend a wrong scar their trust. A fix has cured mostly blank ones.

**Test.** `patches/blanked_front_still_lends_trust`, which is expected to fail.
