# A recovery gave up more than its plan had shown

**Found by** a model that read the recovery's code. Another showed it on real nodes.

**How it showed.** A plan listed no loss. An object then vanished, and `--apply` gave up its 100,000 readings, so putting it back no longer helped.

**Cause.** `--apply` made a plan of its own.

**Fix.** A node remembers the segments of the last plan that it showed. If another is lost, an order through it revives the ranges, gives up none, and fails with that segment's name.

**Not chosen.** Demanding a plan, or a token from one. The manual allows `--apply` alone, which agrees to any loss.

**Test.** `TestARecoveryGivesUpNoObjectThatVanishedAfterItsPlanWasShown`.

**Cost.** An operator may have to read a plan again. An order through another node, or after a restart, counts as having had no plan.
