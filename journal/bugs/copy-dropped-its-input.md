# COPY dropped some or all of its input, and succeeded

**How it showed.** A CSV file whose lines end with a carriage return alone gave `COPY 0`. Of two binary files in a row, only the first was loaded. A review of the last release found it.

**Cause.** The decoder knew only line feeds, and threw away whatever followed an end marker.

**Fix.** The first line shows which kind of line end the input has, and a bare one of the other kind makes its line malformed. Data after the binary trailer, or after `\.` in text and CSV, gives `22P04`.
A twin: a `COPY` that was sent by `Execute` committed before its `Sync`, even if a later statement of the pipeline failed. It now waits to see what follows.

**Tests.** `TestEveryLineIsLoadedOrRefused`, `TestCopyByExecuteWaitsForItsSync`.

**Cost.** A bare carriage return inside a value, which was stored, is now refused as in PostgreSQL. PostgreSQL ignores what follows `\.`, and Shoal refuses it.
