# An import took rows for headers, and a second header for a row

**How it showed.** A row `1,X,X` under `part,x,y` refused the file, and so did the event `Firmware update,v2`. A row `Status` under `status` was dropped without a word.
Readings below a second header `,level,speed` were saved under the first one's sensors.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Headings were counted twice and in any case, and a word for time was found inside any other. A header with no such word was not seen.

**Fix.** In a table of rows, another header has different headings and no number. Above numbers, any row of different words is one, unless it is recognised as an event.
Repeated headers are counted in a note. `--single-header` overrides the guess.

**Test.** `TestRowsThatResembleTheHeaderAreSaved`, `TestASecondHeaderIsToldFromAnEvent`.

**Cost.** An event of one unknown word that fills its row needs the flag.
