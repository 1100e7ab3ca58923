# A summary that covered its bucket was an hour off when the clocks changed

**How it showed.** Berlin's days of a counter that rose by 96 added up to 97, in a session in UTC.

**Found by** a model that tested answers.

**Cause.** The bucket's end was `start + width` in the session's zone, which need not be the bucket's. Shifts of `'8 hours'` were off in any session.

**Fix.** The binder follows `start` back to its `time_bucket` or `date_trunc`, and passes the time until the next bucket as the width. That uses only functions which release 0.4.0 has, so its nodes give the same answer for a fragment. If the zone is no constant, a constant width is refused.

**Test.** `TestWholeBucketsEndWhereTheNextBegins`.

**What failed on the way.** Guessing the zone from the start does not work: Berlin's winter days begin with those of Lagos, and London's with UTC's.

**Cost.** That refusal. A start that is stored in a table, or computed otherwise, still ends at `start + width`.
