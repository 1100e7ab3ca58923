# `\t`, `\n` and `\r` in a string field became control characters

**How it showed.** `recipe="C:\temp\new\recipe.xml"` was saved with a tab, a line feed and a carriage return, and got 204. A review of the last release found it.

**Cause.** The library that decodes line protocol has more escapes than InfluxDB's server, which has only `\"` and `\\`.

**Fix.** A string that holds an escape is read again from the text, by the server's rule.

**Tests.** `TestStringsEscapeOnlyQuotesAndBackslashes`, `FuzzStringsComeBack`.

**Cost.** A client that writes a line break as `\n` now stores those two characters, as it does in InfluxDB. Texts that are stored already stay as they are.
