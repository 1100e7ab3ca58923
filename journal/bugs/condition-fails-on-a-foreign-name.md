# A device of another table made a query fail

**How it showed.** `SELECT device FROM equipment WHERE substr(device, 2)::int > 5` failed with `22P02` once a device named
`gateway` had sent a reading, though `equipment` has no such row.

**Found by** a review of the last release.

**Cause.** A scan tests conditions on names before it reads, on all the devices of a batch. A batch has the devices of every table,
and those whose rows are gone. The same held for plants and lines, and for the sensors of other devices.

**Fix.** If a condition fails, the scan finds out which devices have rows in its table, or readings in its window, and tests only those.
It does the same for sensors. An error that remains is that of a row which the query reads.

**Test.** `TestConditionsFailOnlyOnNamesThatHaveRows`.

**What failed on the way.** Nothing.

**Cost.** None until a condition fails. Then one more pass over the batch's rows, or one summary for each sensor.
