# A listed 1 made a panel's 0 good

**Found by** a model that tested the fixes of 0.7.0 (N1060).

**How it showed.** A panel sends 1 for valid and 0 for lost. With the manual's `good_statuses = 'Gültig, 1'`, its lost values were saved under a 204, and by an import that exited with 0. Before imports [heeded that list](good-statuses-did-not-reach-an-import.md), the file was refused.

**Cause.** The unknown 1 was all that put the file in doubt. Once it was listed, the 0 passed for OPC UA's.

**Fix.** If the list has a code that is not OPC's and the table has no `quality_codes`, a bare 0 is in doubt unless it is listed too. Calling it bad, as `--good-statuses` does for one file, would set aside under a 204 all that the table's senders of OPC UA post.

**Cost.** A table with both kinds of sender must say what 0 means. Upgraded tables have `'*'`, and are not changed.

**Tests.** The steps `panel` and `either` of `TestAPostedValueWithAStatusThatNoRuleKnowsIsSetAside`, and `TestAnImportGoesByItsTablesGoodStatuses`.
