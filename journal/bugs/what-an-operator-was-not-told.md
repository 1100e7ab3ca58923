# What an operator was not told, and a stranger was

Found by a model that tested 0.6.0 (K823, K830, K831, K834, U812, P811, O818), and by one that tested the fixes (N961).

| How it showed | Fix | Test |
| --- | --- | --- |
| After a recovery, orphans lay under a valid foreign key | `REINDEX` of a table or the database reads the rows against every constraint, and warns of each that fails. An error would take the indexes back, without which no missing parent can be inserted | `TestReindexWarnsOfRowsThatFailTheirConstraints` |
| A longer retention of `readings` shortened that of `text_readings` from two years, with no word | An owner's retention never shortens one that a companion has of its own | `TestAnOwnersRetentionShortensNoneThatACompanionHasOfItsOwn` |
| Finalizing granted small tables in silence, and to `PUBLIC` past 20,000 grants | It names the tables and accounts, and past that number grants nothing | `TestAnUpgradeSaysWhatItGrantsAndNeverGrantsToEveryone` |
| A dropped admin listed the users on a node that was cut off | The lists of accounts and refused lines need the clock. The catalog stays readable, since drivers need it to connect, and that copy has only what the admin could read before | `TestANodeThatIsCutOffShowsOnlyWhatARepairNeeds` |
| History was rejected as older than a retention of ten years | The error and the manual name `freed_before`. That cannot fall, since each node may delete below it at any time | |
| GORM failed at its second start | The views of `information_schema` have all their columns, and a missing one gets `0A000` | `TestInformationSchemaHasWhatAMigrationToolCompares` |
| `23502` named no column, and no error a schema | They do | `TestAViolationOfNotNullNamesItsTableAndColumn` |

The promise that deleted values are gone within an hour now lists the four places that keep them longer.

A user's later statements could push their earlier ones out of the audit log with no trace (K832). From cluster version 8 an entry counts them: `TestTheAuditLogSaysHowManyOfAUsersEntriesItHasDropped`.
Entries for `UPDATE` were not added. Each would cost a write to the meta range, and would push the others out sooner.

**Not fixed (K833).** A drained machine's key stays a member's. By default all machines have the same one, so there is nothing to revoke. Binding keys to nodes needs an enrolment with the authority's key, which no node has.
