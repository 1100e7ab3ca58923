# A correlated volatile subquery gave every row the first row's result

**How it showed.** `LATERAL (SELECT w.id, gen_random_uuid())` gave all rows one UUID. A random pick for each row was the same for
all the rows of a plant. A correlated `WITH` query with `random()` answered with the first outer row's sample.

**Found by** a review of the last release.

**Cause.** Results were kept on false grounds. A scan of a `WITH` query seemed to depend on nothing, though its definition did.
A fragment hid its volatile calls. And a lateral join became a plain one once flattening had moved its last outer reference.

**Fix.** `plan.Traits` says whether something reads a `With` that runs again, and looks into fragments. A volatile lateral side stays lateral,
and no part of it is computed ahead and sent along. A volatile subquery that depends only on a further-out row runs once for that row, as in PostgreSQL.

**Test.** `testdata/postgres/volatile.txt`, whose answers are PostgreSQL's. Thirteen of its steps failed before.

**What failed on the way.** PostgreSQL drops a lateral reference that nothing uses, and then runs that side once. Shoal goes by the text, so the script uses the column.

**Cost.** A volatile subquery that is not tied to the device takes a round for each outer row, where it took one for each distinct value.
