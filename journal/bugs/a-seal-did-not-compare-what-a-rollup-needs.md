# A seal did not compare the readings that a roll-up had yet to freeze

**Found by** a model that tested freeing, by reading.

**How it showed.** It did not show. A seal writes those readings in any case. Had another fault made voters differ in them, the seal would not have noticed.

**Cause.** The digest left out what queries no longer show, in place of what nodes may delete.

**Fix.** It goes by `Catalog.Deletable`.

**Test.** None: it takes voters that differ already.
