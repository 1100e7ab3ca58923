# An outer limit moved an inner offset

**How it showed.** In a query of one device, `ORDER BY ts DESC LIMIT 3` over a `LATERAL` with `ORDER BY ts OFFSET 10` missed rows. Release 0.4.0 does the same.

**Found by** a model that tested the core, by reading the executor.

**Cause.** The scan was marked to skip readings that the inner sort could not use. That sort was then dropped, as the scan has its order. So the scan went by the outer sort, and skipped readings that the offset should have counted.

**Fix.** A limit hides the sorts above it from its input.

**Tests.** `TestScripts/postgres/nested_limits.txt`.

**Cost.** Such a scan reads what it used to skip wrongly.
