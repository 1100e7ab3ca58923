# A list of refusals was decoded outside the budget

**How it showed.** One body of 16 MB to `POST /refused` took a node to 789 MiB.

**Found by** a model that tested access rules and guards.

**Cause.** Nothing was reserved, and millions of entries were decoded to keep 1,000.

**Fix.** The body is read and charged as a post is, and further entries are skipped.

**Test.** `TestAListOfRefusalsStaysWithinTheBudget`.

**Cost.** None.
