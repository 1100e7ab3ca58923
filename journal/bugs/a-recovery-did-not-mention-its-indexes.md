# A recovery did not mention its indexes

**How it showed.** `shoal recover` emptied all indexes and said nothing of it. An operator who had not read the manual learned of it from writes that got `55000`. No release had it.

**Fix.** The plan and the result both ask for `REINDEX DATABASE` if any index is left empty, also by an earlier run.

**Tests.** `TestAnIndexThatHasLostEntriesIsNotTrustedUntilItIsBuiltAgain` and `TestAPlanAsksForReindexOnlyIfIndexesAreEmptied`.
