# An import half saved rows of the repeated hour

**How it showed.** The other rows were saved, so running it again with the flag that it named doubled them in a table with a serial key.

**Found by** a model that tested clients, imports and the console.

**Cause.** The error was not marked as an ambiguity, so the row counted as malformed.

**Fix.** It is marked, and nothing is saved.

**Test.** `TestRowsAreSavedAsMeantOrNotAtAll`.

**Cost.** None.
