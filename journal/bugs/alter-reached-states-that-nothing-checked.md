# `ALTER` reached states that nothing checked

Found by a model that tested 0.6.0 (D805, D806, D807, D817, D818, D820, B803, B808), and by a review of its design.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A wider integer broke a check, and with it every write. A replaced view broke the refreshed view above it. A view and a new key both committed | Each statement checked the few things that its author thought of | `define.Validate` ends every definition, and every merge with another's. It checks the changed tables, and binds the views above what changed |
| A column that was dropped and added again kept its check unmet | A check was known by its text | It is known by its text, and its columns' positions and types |
| A default gave another time after a new type, and `crew < '10'` compared texts | A kept string takes the type of the column that it meets | It gets a cast to its first type, if that would change |
| A key of `bpchar` took duplicates, and `USING` made a row of 3 MB | A rewrite turned off the limits that a restore does | They hold for all that it changes |
| A new type opened a half-restored table | The rewrite read it without the check that statements make | No definition reads a closed table |
| A NULL in a serial column made a backup unrestorable | `serial4` implies `NOT NULL` | The definition says `serial4 NULL` |

`Validate` must not lock out a catalog that 0.6.0 left broken. Listing its faults at finalizing would need a format. So each invariant counts only if it held before the statement.
The first version asked that of a table as a whole, and then one broken check let a rename take the table's device key away.

Ids for checks would have needed cluster version 8. Positions do as well, since none is ever used again.

**Tests.** `TestADefinitionThatWouldLeaveSomethingBrokenIsRefused`, `TestWhatAnEarlierReleaseLeftBrokenHoldsUpNoDefinition`, `TestAViewAndAKeyThatBreaksItDoNotBothCommit`, `TestANewTypeKeepsTheMeaningOfADefaultAndACheck`, `TestNoDefinitionReadsTheRowsOfAHalfRestoredTable`, `TestTheDefinitionsOfAnyCatalogMakeItAgain`.

**Cost.** A definition clones and compares the catalog once more, and binds the views above what it changed. These are a `CREATE TABLE` and a `DROP TABLE` in one process on a shared machine, in turn and three times each.

| Tables | Before, ms | After, ms |
| --- | --- | --- |
| 10 | 0.45 to 0.69 | 0.83 to 0.94 |
| 5,000 | 98 to 133 | 159 to 179 |

The last was 211 to 271 while the comparison sorted all names first. A query by key took 5.5 to 6.6 µs before, and 5.3 to 6.9 after.
