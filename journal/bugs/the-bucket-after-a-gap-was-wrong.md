# The `interpolated_` functions were wrong beside a filled gap

**How it showed.** A machine that ran from 06:10 to 09:40 had 0 minutes in its last hour, and none in the two before.

**Found by** a model that tried other systems' public bug reports.

**Cause.** A filled bucket has a NULL summary, so `lag` gave NULL, which stood for "nothing came before".

**Fix.** `lag` and `lead` of a summary pass over NULLs, and the functions cover a bucket that has no summary from its neighbours.

**Tests.** `TestFilledBucketsAddUpToTheWhole`, `TestLagAndLeadOfASummaryPassOverNulls`.

**What failed.** Changing only a `lag` that is written as the argument would miss one in a subquery, so the type decides. The grammar has no `IGNORE NULLS`.
