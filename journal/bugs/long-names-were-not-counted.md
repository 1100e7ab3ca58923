# Two messages did not count the names in them

**How it showed.** By reading. With names of 1,024 bytes, a `Reclaim` could pass the limit of a command, and a comparison of repeated readings that of a message.

**Found by** a tester, a model that wrote none of the code.

**Cause and fix.** Both were bounded by counts, and by the bytes of other things. They now add their names' bytes.

**Tests.** `TestAReclaimIsBoundedByItsNamesToo`, `TestAComparisonIsBoundedByItsNamesToo`.

**Cost.** More and smaller messages where names are long.
