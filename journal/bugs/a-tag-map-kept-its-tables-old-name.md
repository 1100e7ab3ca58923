# A tag map kept its table's old name

**How it showed.** After a `RENAME`, a token's posts got 400, or went to a new table of the old name.

**Found by** a model that read the known issues.

**Cause.** The map held the name, and a draft carries no tokens.

**Fix.** Applying a draft's changes moves the maps of the tables that they rename. The map remembers its first name, as a measurement of that name adds nothing to its sensors' names, and those must not change.

**Test.** `TestATagMapFollowsItsTableAndKeepsItsSensors`, `TestAMappedTableKeepsItsNameUntilTheUpgradeIsFinal`.

**Cost.** A new field in the catalog. Below cluster version 6 the renaming is refused.
