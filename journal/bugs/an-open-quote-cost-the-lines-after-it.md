# An open quote cost the lines after it

**How it showed.** A string was not closed, and a later line had `code=" 42"`. The 500 lines between them were lost, and counted as one.

**Found by** a model that tested posts and brokers.

**Cause.** The later quote closed the string, and `42"` passed for a timestamp when the refused entry was measured.

**Fix.** An entry spans lines only if what follows its string has no stray quote, and no field in place of the timestamp.

**Not chosen.** Demanding a numeric timestamp. The lines inside a closed string would then become readings if only its timestamp was wrong.

**Test.** `TestALaterLinesQuoteClosesNoString`.

**Cost.** None.
