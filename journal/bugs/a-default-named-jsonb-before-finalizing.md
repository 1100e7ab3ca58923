# A default named jsonb before finalizing

**How it showed.** Below cluster version 7, `DEFAULT jsonb_typeof('1')` and a view of `jsonb_typeof(NULL)` were taken, though a node of 0.5.0 cannot evaluate them. No release had it.

**Cause.** A new default is bound with no catalog, so the version was unknown. And a function was judged by its result alone, while `NULL` becomes a `jsonb` with no cast.

**Fix.** A default's binder knows the version, and a function's arguments count too. Both get `55000`.

**Test.** `TestRulesWaitForTheClusterVersion`.
