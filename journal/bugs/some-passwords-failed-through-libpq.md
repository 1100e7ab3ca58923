# Some Unicode passwords worked over HTTP, but not through libpq

**How it showed.** With a zero-width space, a lone soft hyphen, or a letter newer than Unicode 3.2 in a password, libpq could not log in.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Verifiers were made with the RFC's SASLprep. PostgreSQL's looks for forbidden characters before it normalizes, takes a zero-width space for a space, and uses a password as it is if nothing would be left. The library's table also lacks U+1806.

**Fix.** Passwords are prepared as PostgreSQL prepares them. Fifteen were tried through libpq: eight failed before, and none does now. HTTP also tries the earlier form, so stored verifiers still match there.

**Tests.** `TestAPasswordIsPreparedAsLibpqPreparesIt`, `TestAVerifierOfAnEarlierReleaseStillMatches`.

**Cost.** Such a password must be set again to work through libpq. A wrong one of that kind takes twice as long to check over HTTP.

**The commands.** They then failed with U+1806 or U+0340, and had always failed with a ligature or a soft hyphen: pgx prepares passwords by PRECIS. They now prepare the password
themselves, and try the earlier form too. Where pgx would still change it, they give it an equal HMAC key that it leaves alone. None exists for exactly 64 bytes, which is refused by name
(`TestTheCommandsTakeThePasswordsThatLibpqTakes`). A comparison with `pg_saslprep` on every code point also showed that Go's NFKC adds a character after 30 combining marks, which is now avoided.
A password whose two forms differ costs the commands one more login.
