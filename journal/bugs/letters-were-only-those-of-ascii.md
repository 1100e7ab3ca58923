# `ILIKE`, `upper` and `lower` knew only ASCII

**How it showed.** A search for `öl%` missed `Ölpumpe`. `initcap`, `\w`, `\y` and `[[:alpha:]]` had the same limit.

**Found by** a model that reviewed what the manual admits.

**Cause.** Shoal followed the locale C.

**Fix.** It follows `C.UTF-8`, [from cluster version 7](../revised-functions.md). For a string beyond ASCII, a pattern's classes are spelled out as ranges. Go's `\b` knows only ASCII, so a pattern with `\y` is then searched by the automaton that already divides matches. A string of ASCII takes the old program.

**Tests.** `TestEveryLetterHasPostgresCaseAndClass`, `TestRandomPatternsCaptureAsInPostgres` and `text.sql`, all against PostgreSQL with `C.UTF-8`.

**What failed.** The test of all letters showed that Go's `\s` lacks the vertical tab.
