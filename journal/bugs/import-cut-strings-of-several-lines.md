# An import lost a string with a line break at each MiB

**How it showed.** Of 20,000 valid lines of line protocol whose strings had line breaks, four were called malformed and kept nowhere.

**Found by** a review of the last release.

**Cause.** Blocks were cut after the last line feed, which may be inside a string.

**Fix.** Blocks are cut between entries. As in the decoder, a quote opens a string only at the start of a field's value, and one that is not closed properly costs only its line.

**Test.** `TestStringsOfSeveralLinesSurviveTheEndOfABlock`, with escapes, comments, quotes in names and unclosed strings.

**Cost.** One more pass over the blocks that have a quote.
