# An import refused times that the release read rightly

**How it showed.** `99991231` in a `date` column, `+00:53:28`, `+ 02:00`, `EST5EDT` and a tab before the clock were malformed. An hourly sensor with one value in both repeated hours was refused at the start of a file.

**Found by** a tester, a model that wrote none of the code.

**Cause.** The list of shapes lacked them. A doubled row was the turn of the clock only between neighbours exactly an hour away.

**Fix.** They are listed. One neighbour is enough, within three minutes, and `--repeated-hour both` serves where there is none.

**Test.** `TestDatesOfEightDigitsMayBeOfAnyYear`, `TestNoPartOfATimeIsTakenForAnother`, `TestASteadyHourlySensorHasBothRepeatedHours`.

**Cost.** An offset of odd minutes is read only before 1973, since later it is likelier the end of a span.
