# An import read Manila's time as Pacific time

**How it showed.** Times that ended with `PST` were saved 16 hours late with `--time-zone Asia/Manila`, and Havana's `CDT` an hour late. The exit code was 0.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** The given zone counted only for a list of shared abbreviations.

**Fix.** It comes first for every abbreviation that it uses.

**Test.** `TestAnAbbreviationMeansWhatItDoesInTheGivenZone`.

**Cost.** Each such time is looked up in the zone.
