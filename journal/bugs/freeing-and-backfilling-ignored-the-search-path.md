# Freeing and backfilling ignored the search path

**How it showed.** With `search_path = shoal`, `shoal.free_expired('readings')` freed a table that no query could find by that name.

**Cause.** Only the policy functions asked the path.

**Fix.** `shoal.free_expired` and `shoal.backfill` share their check. The backfill's own query names the schema, so `public.readings` works under any path.

**Test.** `TestFreeingAndBackfillingFollowTheSearchPath`.
