# A stray quote hid how much was not saved

**How it showed.** In a CSV `COPY` of readings, a stray quote made all later lines part of its own. The error counted one malformed line.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A quoted value may hold line breaks, and the error counted rows.

**Fix.** The error also says how many more lines the malformed rows took in. Those are still not saved: they may really be parts of a value.

**Test.** `TestCopyCountsTheLinesThatAStrayQuoteSwallows`.

**Cost.** None.

**A twin.** A tester (a model) found no count if the row failed after the decoder had moved on, as on a column's length.
Each waiting row now keeps its count of lines (`TestCopyCountsTheSwallowedLinesOfARowThatIsCheckedLater`).
