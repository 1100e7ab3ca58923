# Two ways in which an import differs from what was written

Both are open, with no fix tried. Testers found them, models that wrote none of the code.

| How it shows | Cause | What a fix must settle | Test, expected to fail |
| --- | --- | --- | --- |
| Quoted texts are trimmed, and `""` is no reading, with no note. `COPY` takes the same file exactly | Go's reader of CSV does not say which cells were quoted | Some exports quote every cell, also those that are missing | `TestQuotedTextsAreSavedAsTheyAre` |
| A posted reading is stored again by a backfill, 1 µs later, if its time is finer than that | Line protocol cuts times down, and SQL and CSV round them | Either change moves the readings that are sent again across an upgrade | `TestAFineTimeIsTheSameInLineProtocolAndCSV` |
