# An import ignored a similar heading

**Found by** a model that tested the fixes for clients.

**How it showed.** For rows, `--ignore "cause %"` left out `cause` from a file that had only that, with exit 0. Release 0.4.0 saved it.

**Cause.** The flag had begun to disregard punctuation along with case.

**Fix.** For rows it disregards only case.

**Tests.** `TestRowsAreSavedAsMeantOrNotAtAll`.

**Cost.** None.
