# width_bucket overflowed, and pg_size_pretty lost a fraction

**Found by** a tester.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `width_bucket(0.1::float8, 1e308, 1e-7, 2)` was -9223372036854775807 | The count times the distance was infinite | It then divides first | `TestWidthBucketOfVeryWideBoundsIsWithinTheCount` |
| `pg_size_pretty(1.005)` was `1 bytes` | The size was rounded to a `bigint` | Bytes are shown as given, and larger sizes are truncated, as in PostgreSQL 15 | `TestPrettySizesKeepTheFractionOfBytes` |
