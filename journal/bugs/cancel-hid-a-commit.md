# A late cancel hid a commit

**How it showed.** With short timeouts, 23 of 600 runs of `INSERT ... RETURNING` got `40003`, "the rows were saved", and no rows.

**Found by** a model that tested clients against PostgreSQL.

**Cause.** The wait for saved rows to become visible could be canceled.

**Fix.** Only the request's deadline ends that wait. A cancel while the rows are on their way still gives `40003`, as does one while readings are saved.

**Tests.** `TestACancelBeforeSavedRowsAreVisibleDoesNotStopTheirReturning`.

**What failed.** Nothing else was tried.

**Cost.** Such a statement ends after its timeout by that wait.
