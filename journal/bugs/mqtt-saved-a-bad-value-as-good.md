# A bad value under an unknown key was saved as good

**Found by** public reports.

**How it showed.** A value with `"OpcQuality": 24` counted in every aggregate.

**Cause.** JSON had its own, shorter list of keys for a status.

**Fix.** Both tools use package `vocabulary`. A value that only may be bad is rejected as `doubtful status`.

**Test.** `TestABadStatusUnderAnyOfItsKeysIsNotSavedAsGood`.
