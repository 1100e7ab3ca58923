# `has_table_privilege` ignored the table, the limit and the role `ingest`

**Found by** a model that tested clients and limited users.

**How it showed.** It said that `ingest` could not insert readings, and that `write` could delete them.

**Cause.** It had a rule of its own, from before those existed.

**Fix.** The binder and the function ask `Catalog.RoleFor`.

**Tests.** `TestHasTablePrivilegeSaysWhatAStatementMeets` runs each statement, and compares.

**Cost.** None.
