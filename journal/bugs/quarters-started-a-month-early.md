# Quarters started a month early west of Greenwich

**How it showed.** With `origin => '2026-01-01'` and the zone of Chicago, quarters began in December. An origin on the 15th or at 06:00 was moved in silence.

**Found by** a model that tried other systems' public bug reports.

**Cause.** The origin was read in the session's zone, which made it 18:00 on 31 December, and the grid kept only its month.

**Fix.** The grid keeps the origin's day and time. With a time zone, an origin that names none is a time on that clock. [Stored views keep the old meaning](../revised-functions.md).

**Tests.** `TestABucketStartsWhereItsOriginSays`, and `time.sql` of the differential test.

**What failed.** Heeding the whole origin is not enough by itself: the manual's own example would start Berlin's months at 01:00. Turning the origin into an instant with `AT TIME ZONE` moves one that the clocks skip, so there is an overload for `timestamp`.
