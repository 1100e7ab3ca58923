# An integer in a parameter was rounded silently

**How it showed.** `9007199254740993` as the parameter for a reading's value was saved as `9007199254740992`, though the same literal is refused.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Only a statement's own text was searched for such integers. A parameter of type `double precision` has lost its digits before the statement runs, and one of another type, an array, and an argument of `EXECUTE` were never looked at.

**Fix.** `Bind` notes what it rounds. The other kinds are searched once a value reaches 2^53.

**Test.** `TestAnIntegerInAParameterIsNotRoundedSilently`.

**On the way.** Drivers print a large double as its fewest digits padded with zeros, such as `1234567890123456800`. That is no exact integer either, so it is let through if the parameter is a double.

**Cost.** Such an `INSERT` now gets `22003`. An integer that the statement computes, or reads from a table, is still rounded as in PostgreSQL.
