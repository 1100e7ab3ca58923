# Buckets with no zone were refused for an unknown zone

**How it showed.** `interpolated_delta` over `time_bucket('6 hours', ts, (SELECT min(ts) ...))` got `22023`, also in a view that release 0.4.0 had stored and answered rightly. No release has this bug.

**Found by** a model that tested the fix in whole-bucket-was-an-hour-off.md.

**Cause.** That fix refused buckets of which any argument varies, and those that come from two different calls.

**Fix.** If none of the calls has a zone or an offset, a bucket ends at its start plus its width in UTC.

**Test.** `TestBucketsWithNoZoneEndInUTCWhateverTheirOriginAndWidth`.

**What failed on the way.** Nothing.

**Cost.** None. [computed-buckets-were-an-hour-off.md](computed-buckets-were-an-hour-off.md) has since replaced this rule.
