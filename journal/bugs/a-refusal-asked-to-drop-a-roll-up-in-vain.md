# A refused restore asked to drop a roll-up in vain

**How it showed.** `restore --table` said to drop the roll-up first. With its frozen buckets gone, it then refused because the table held data.

**Found by** a model that tested the operator's tools.

**Cause.** The check for roll-ups came before that for data.

**Fix.** The message names only the renaming, which always works and destroys nothing.

**Test.** `TestARefusedRestoreOfATableCostsNothing`.

**Cost.** None.
