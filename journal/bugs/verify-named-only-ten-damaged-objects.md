# `verify` named only ten damaged objects

**How it showed.** After the ten were deleted, the next backup used the other two again.

**Found by** a model that tested the operator's tools.

**Cause.** The list was cut in silence.

**Fix.** It names all. A download that fails is no longer called damage, which has no test of its own.

**Tests.** `TestVerifyNamesEveryDamagedObject`.

**Cost.** None.
