# A date was read as an interval

**How it showed.** `ts + $1` with the argument `2026-10-25 02:30:01` gave a time in the year 4053. PostgreSQL refuses it.

**Found by** a model that tested clients against PostgreSQL.

**Cause.** After years and months, as in `2026-10`, the next field could start with its minus sign and no gap.

**Fix.** That is refused.

**Tests.** `TestScripts/postgres/dates_as_intervals.txt`.

**What failed.** Refusing a dot there too was wrong: PostgreSQL takes `1-2.5`, and `1-2+3`.

**Cost.** A stored view or default with such a text now fails when it is used.
