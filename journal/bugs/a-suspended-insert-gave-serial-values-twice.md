# A suspended INSERT gave serial values twice

**Found by** a model that tested [one draw for repeated INSERTs](a-message-of-serial-inserts-ran-out-of-time.md), by reading it. That change caused it, so no release has it.

**How it showed.** A pipeline ran an `INSERT ... RETURNING` twice, the second time with a row limit. Another client inserted six rows before the rest was fetched. The next rows got the ids of that client's.

**Cause.** A suspended statement gives its unused values back. Those that it had inherited were given back again at its end, which lowered the counter if others had meanwhile drawn just as many.

**Fix.** Giving values back empties the allotment, whoever still holds it.

**Test.** `TestASuspendedInsertGivesItsSerialValuesBackOnlyOnce`.

**Cost.** None.
