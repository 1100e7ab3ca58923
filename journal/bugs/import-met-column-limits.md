# A length or precision of a column stopped an import, or merged its readings

**How it showed.** One sensor's name that was too long for `varchar(4)` failed the whole batch, even of line protocol that a post saves. With `timestamptz(0)`, times were rounded onto each other.
In a table of rows, one text that was too long cost the 5,000 rows around it, and the message named the first of them.

**Found by** the model that fixed the importer, in a search of long imports and of the statements that it builds.

**Cause.** Readings went through a `COPY` that applies those limits, as a restore's did. Only a violated constraint started the search for the row at fault.

**Fix.** Readings are sent with `VERBATIM`. A bad value or an oversized row starts that search too.

**Test.** `TestReadingsAreImportedWhateverTheirColumnsLimits`, `TestARowThatDoesNotFitItsColumnsCostsOnlyItself`. `TestOddNamesStayNames` found nothing wrong with quoting.

**Cost.** Times of a CSV file are no longer rounded to the column's precision.
