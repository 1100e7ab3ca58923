# Results described no length or precision

**How it showed.** Django's `inspectdb` wrote `max_length=-1` for a `varchar(12)`, and `max_digits=65535` for a `numeric(8,3)`.

**Found by** a model that tested clients against PostgreSQL.

**Cause.** Every column of a result was described with no type modifier.

**Fix.** The binder carries a stored column's modifiers through plain projections. Tables of readings and their companions give none, since line protocol can store longer values there, which a driver might cut.

**Tests.** `TestAResultDescribesItsColumnsLengthsAndPrecisions`.

**What failed.** Nothing else was tried.

**Cost.** As in PostgreSQL, a prepared query must be prepared again if its table is made anew with another length.
