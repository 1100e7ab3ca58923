# A long CASE was refused as too deep

**How it showed.** An `UPDATE` with a `CASE` of 3,000 branches, in the form that Django's `bulk_update` sends, got `54000`.

**Found by** a model that tested clients against PostgreSQL.

**Cause.** The bound on a tree's depth counted all of a `CASE`'s tokens as one chain.

**Fix.** `CASE WHEN` and `END` count as brackets around a list. Those words after a dot are names.

**Tests.** `TestTheBranchesOfACaseAreAList`, and `TestTheWordsOfACaseHideNoChain` for the bound.

**What failed.** `CASE x WHEN` outside another `CASE` still counts as a chain. Tokens alone do not tell its first word from a column's name, and a wrong guess could hide a chain that overflows the parser's stack.

**Cost.** None.
