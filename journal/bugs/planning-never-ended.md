# Planning never ended

**How it showed.** Forty levels of `SELECT DISTINCT x + x AS x` under a condition were still being planned after 40 s with a timeout of 2 s, in more memory than the node's budget.

**Found by** a review of the last release.

**Cause.** Pushing a condition down wrote each level's expression into it, so it doubled. Neither binder nor optimizer knew of the statement's context or memory.

**Fix.** A condition stays above a node once it would grow too much. `plan.Effort` follows binding, optimizing, building and `EXPLAIN`: it yields, ends with the context, reserves memory and bounds the plan's size.
A failure to compile is no longer kept with a cached plan. The timeout also covers a statement that is only prepared. The binding of a view's definition has only its bounds on size.

**Test.** `TestNestingDoesNotDoubleTheWork`, and `planning` in `TestLongWorkLooksAtItsContext`.

**What failed on the way.** With 20,000 conditions, rules that compare each with all the others ran for over 10 s between two looks at the context. They now stop comparing at 2,048.

**Cost.** Past those sizes a condition is tested later than it could be. Parsing still cannot be interrupted, and took up to 3 s for the largest statement on a crowded machine.
