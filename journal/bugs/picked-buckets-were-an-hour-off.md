# Buckets of a roll-up, and picked ones, were an hour off

**Found by** a model that tested the fixes for clients.

**How it showed.** In a session in UTC, Berlin's short day had 24 hours if it came through a roll-up, a recursion, `VALUES`, a scalar subquery, `min`, `lag`, `greatest` or a cast with a precision. Release 0.4.0 did that too.
New since then, any time that shared a `CASE` or a union with buckets ended at their next one, so a day from noon had 10 hours.

**Cause.** The pass that works out a bucket's end did not know those parts of a plan, and took every alternative to a bucket for one.

**Fix.** It follows them all. A call that picks a row's bucket gets a twin that picks the zone. Another time counts as a bucket only if it lies on their grid, and `date_trunc` in the session's zone never does.

**What lost.** To carry the zone through a recursion could keep rows apart that its `UNION` must merge.

**Tests.** `TestABucketThatIsPickedOrKeptEndsOnItsOwnClock`.

**Cost.** A recursion refuses a constant width if the zone is a column, as `INTERSECT` does. A bucket that passes through an array, `mode` or a percentile still ends as any other time does.
