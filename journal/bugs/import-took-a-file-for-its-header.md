# An import took a whole file for its header

**How it showed.** A file whose lines end in CR, with one LF in a quoted cell or at its end, saved nothing and exited with 0.

**Found by** a model that tested clients, imports and the console.

**Cause.** CR ended a line only if the first MiB had no LF at all.

**Fix.** The first line break outside quotes decides, as in `COPY`. A file with no rows whose headings hold some other line end is refused.

**Test.** `TestLinesMayEndInCRBesideAnLF`.

**Cost.** In such a file, a line break within a cell becomes LF.
