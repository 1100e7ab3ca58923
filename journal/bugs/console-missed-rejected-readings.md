# The console said that there were no rejected readings when there were

**How it showed.** A late string, an inexact integer and a late reading of another table were all missing, and the write's reply named the wrong table. The filter found nothing for `/p/l/d` or `Late`. A review of the last release found it.

**Cause.** The page and the reply knew only `rejected_readings`.

**Fix.** The page reads every table of rejected readings, and says so if it cannot. The filter takes a path as the page prints it, in any case. A reply names the tables concerned.

**Test.** `TestEveryTableOfRejectedReadingsIsListed`.

**Cost.** The page reads each such table every 15 s.
