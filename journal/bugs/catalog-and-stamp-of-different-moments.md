# A snapshot's catalog and stamp were of different moments

**Found by** a review of the last release.

**How it showed.** A job copied a table and then truncated it, and a query found the rows in neither. Or a query showed a row beside the view that had been replaced before that row was written.

**Cause.** Two. `SnapshotAt` took the node's newest catalog, and kept the stamp of the first read of the clock. And the clock took a majority's stamp and a majority's version separately, from answers of different ages.

**Fix.** A keeper's answer tells from which stamp it has had its version. A read returns only a pair that a majority have had together, so any two reads are in one order.
A snapshot takes all its parts from one read, and exactly that version of the catalog. Nodes keep their last 64 versions, and can ask the meta range for one that they skipped.

**Tests.** The simulation's audit holds each snapshot's catalog to its stamp both ways, also in `TestSeedsWithACatalogThatKeepsChanging`. `TestASnapshotThatShowsAWriteHasTheCatalogBeforeIt` forces the second cause. `clock` `TestReadsNeverGoBack` demands one order.

**What failed on the way.** Pushing the highest version heard, alone, would still let two concurrent reads disagree on which of a write and a change came first.
Reading the clock until it agrees with the newest catalog would starve a far node while changes keep coming, which is why old versions are kept.

**Cost.** One number more in the clock's messages, and a request for a past catalog: peer protocol 4. A read that meets a change may take one more round.
