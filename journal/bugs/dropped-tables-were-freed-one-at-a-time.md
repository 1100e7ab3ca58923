# Dropped tables were freed at one in five seconds

**Found by** a model that tested 0.6.0 (L807).

**How it showed.** After 60 reloads of a small table, a dropped one of 150 MB stayed on the disk for minutes.

**Cause.** Each round freed only the lowest id that was due.

**Fix.** A round frees all, 16 at once, and stops at the first failure.

**Test.** `sweep`: `TestOneRoundFreesAllTablesThatAreDue`.
