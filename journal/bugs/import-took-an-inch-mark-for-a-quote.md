# An import took an inch mark for a quote

**Found by** a model that tested the fixes for clients.

**How it showed.** Under the heading `size 2"`, each CR in a quoted text was saved as LF. Release 0.4.0 kept it.

**Cause.** The test for the first line's end let a quote open anywhere, so it took a CR inside a cell for that end.

**Fix.** A quote opens only at a cell's start, as in the parser.

**Tests.** `TestLinesMayEndInCRBesideAnLF`.

**Cost.** None. A file whose first line has a bare CR outside quotes still has every CR read as a line break.
