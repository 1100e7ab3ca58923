# An import read times by the rules of SQL

**How it showed.** `Wed 03/04/2024 10:00` was 4 March despite `--date-order dmy`. `UTC+02:00` was two hours west, the span `10:00 - 10:15` was 20:15,
and with `--date-order` a Unix time became a date in 2010.

**Found by** a review of the last release.

**Cause.** Whatever the importer did not recognise went to the SQL parser, which has month-first dates, POSIX signs and loose offsets.

**Fix.** A cell must split into a date, a time of day and a zone of known shapes, and only an unambiguous spelling reaches that parser. The importer applies the zone itself.
`10:00-11:00` is an offset only if the sample's offsets hold steady. Abbreviations that several countries use need `--time-zone`.
Ten digits are dates only if nearly all the sample's are. An empty time of day is no longer midnight.

**Test.** `TestATimeIsReadAsItWasMeantOrRefused`.

**Cost.** Odd shapes that happened to be read rightly are now malformed. A daily `22:00-06:00` cannot be told from an offset.
