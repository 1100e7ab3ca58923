# A fetch freed readings by a retention that had been replaced

**Found by** a model that tested the fixes of access.

**How it showed.** A cursor called `shoal.free_expired` after its transaction had removed the retention, and the readings were freed. Release 0.4.0 refused that.

**Cause.** The new check for uncommitted changes compared the cursor's own, older catalog with the stored one.

**Fix.** That of [the fetch that undid definitions](fetch-undid-its-transactions-definitions.md).

**Tests.** `TestACursorCallsNothingUnderOutdatedDefinitions`.

**Cost.** None that was measured.
