# Views, defaults and `PREPARE` lost brackets

**How it showed.** A view on `(status = 'open' AND priority < 3) IS NULL` returned other rows than its query, and a prepared `DELETE` removed
three rows where its text names one. Other views could never be read, and one of those stopped the restore of every backup.

**Found by** a review of the last release.

**Cause.** The tree was turned back into text by the library's deparser, which keeps neither precedence nor all quotes.

**Fix.** The deparser is no longer used. `parse.Excerpt` cuts the user's own text out of the statement by its tokens. Comments at its ends are
dropped, and so are brackets around a whole default, so that listing and running a definition gives the same text again.
A text that could not be read back is refused when it is defined.

**Test.** `testdata/postgres/kept_text.txt`, whose answers are PostgreSQL's.

**What failed on the way.** `CREATE RECURSIVE VIEW` has a `WITH` that is nowhere in its text, so that is written out.
The brackets of a view that is stored already are lost for good: it has to be made again.

**Cost.** `pg_get_viewdef` and `column_default` show the user's spelling. No format changes.
