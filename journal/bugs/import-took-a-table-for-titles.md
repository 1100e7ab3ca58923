# An import took a table for titles

**How it showed.** Of two joined exports, the first vanished with exit code 0 if it had another delimiter. So did readings above the header that had more cells than it.

**Found by** a model that tested clients, imports and the console.

**Cause.** Titles were judged only under the header's delimiter, and only if they fitted its width.

**Fix.** They are split by every delimiter. A time with a number, or a row below two of the header's headings, refuses the file. Refusing for such headings alone was tried first, and hit titles that list the channels.

**Test.** `TestATableOfAnotherShapeIsNotTakenForTitles`.

**Cost.** A wide title that starts with a date and has a number needs `--header-line`.
