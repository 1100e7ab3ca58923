# A start whose disk refused a listing panicked

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With errors on the folder `pebble`, 5 of 75 starts ended in a panic, where the node should have waited for its disk. Nothing was lost.

**Cause.** Pebble lists its folder again after its first flush. If that fails, it closes its cache of files under a goroutine that the flush has started.

**Fix.** That error now fails the store, and Pebble finishes opening and is closed in the usual way.

**Test.** `TestAFolderThatCannotBeListedFailsTheOpeningAndNothingElse`.

**Cost.** None.
