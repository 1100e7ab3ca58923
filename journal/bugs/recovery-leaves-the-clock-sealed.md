# A recovery sealed the clock and forgot that it had

**Found by** a review of the last release.

**How it showed.** Three of seven nodes were gone, and the cluster still served. After `shoal recover`, every statement failed with "the cluster clock has no majority", and running it again did not help.

**Cause.** The revived meta range's leader began to replace the keepers at once. The restore of the surviving view came later, as an ordinary command, and erased its intent.

**Fix.** The restore is applied and saved with the revival, so no command comes before it and no crash parts them. It keeps an intent, and takes the newest keepers that any survivor knows.
A recovery also restarts a clock that is sealed already, which cures a cluster that is in this state.

**Tests.** `meta`: `TestARestoreKeepsTheIntentToSealTheKeepers`. `recovery`: `TestAClockThatWasSealedWithNoSuccessorIsRestarted`.

**Cost.** None.
