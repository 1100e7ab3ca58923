# An upsert refused a key that it had left alone

**How it showed.** `ON CONFLICT DO UPDATE ... WHERE` gave `21000` for any repeated key. PostgreSQL does so only if an earlier row of the statement inserted or updated it.

**Found by** a model that tested the core, by comparing with PostgreSQL.

**Cause.** Repeats were refused before the condition was tested.

**Fix.** The conflicts are worked out in rounds that each have a key once. A key that is updated before its last round fails the statement.

**Tests.** `TestScripts/postgres/repeated_upserts.txt`.

**Cost.** A run of the revision for each repeat of the most repeated key.
