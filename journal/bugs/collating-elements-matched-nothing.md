# `[[.-.]]` and `[[=a=]]` silently matched nothing

**How it showed.** A tester, a model that wrote none of the code, compared random patterns with PostgreSQL's results.

**Cause.** Go reads them as a class of plain characters, followed by `]`.

**Fix.** They are refused by name.

**Tests.** `TestCollatingElementsAreRefusedAndNotMisread`.

**Cost.** None.
