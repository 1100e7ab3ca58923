# The console showed values wrongly

**How it showed.** A tooltip rounded 1234567890125 with no sign of it, an axis cut its labels, cells collapsed spaces, and NULL looked like the text `NULL`. Any column named `time` was charted as one. The meta range ran from "(min) to (min)", and a wrong password during an outage was blamed on the node. A review of the last release found it.

**Cause.** The page printed doubles to 12 digits, let the browser guess at dates, and took every failure for silence.

**Fix.** A tooltip has the server's own text, an axis is as wide as its labels, cells keep their spaces, and NULL is set in italics. Only dates, times and plausible Unix seconds are charted. The meta range has its name, and a refusal is told from silence.

**Tests.** `TestSQLBoxShowsAllThatHappened`, `TestPageSaysWhatIsWrongOrUnknown`.

**Cost.** A column `time` of text or of milliseconds is no longer charted: cast it.
