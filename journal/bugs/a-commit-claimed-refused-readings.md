# A commit claimed readings that were refused

**Found by** a model that tested clients, and repeated by one that tested its fixes.

**How it showed.** With no memory for new sensors, a commit gave `40003` and said that its readings were saved. None was.

**Cause.** The step counted as saved because it had returned no error.

**Fix.** It counts only if some reading was kept. Otherwise the commit gives `53200`.

**Tests.** `TestACommitWhoseReadingsAreAllRefusedClaimsNone`.

**Cost.** None.
