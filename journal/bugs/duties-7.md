# duties-7: of five keepers, one that knew of a `restore` was taken for enough

**Found** as a lead by a model that read the fix of [duties-6](duties-6.md). It was shown on the keepers' model, not on real nodes.

**How it showed.** Two of five keepers are away during a `restore`, and a third is cut off once it has noted it. Jobs were saved, though only two of the five disks knew. With those two emptied, which five keepers should bear, the others would restart the records from before.

**Cause.** The number of keepers was guessed from how many had noted the order, and two notes look like three keepers.

**Fix.** It also counts the keepers that the cluster should have.

**Test.** `Lines.NorUntilTwoOfFiveKeepersKnow`.

**Cost.** Nothing is saved until that third keeper is back or forgotten, as the manual says.
