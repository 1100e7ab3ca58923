# A node exited for a missing file that it could make again

**How it showed.** Without `identity`, a node told its operator to empty the folder, though the spare was there. Without Pebble's empty format marker it exited with Pebble's words. Found by a tester, a model that wrote none of the code.

**Fix.** The identity is restored from its spare when it is missing, as when it is damaged. The marker is made again: all releases have used one format of Pebble's. A release that raises it must look at this.

**Tests.** `node` `TestDamageToAnotherRangeOnEachNodeLosesNothing` (missing identities), `storage` `TestAMissingFormatMarkerIsMadeAgain`.

**Cost.** None.
