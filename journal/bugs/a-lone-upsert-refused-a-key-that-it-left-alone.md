# A lone upsert still refused a key that it had left alone

**How it showed.** [The first fix](an-upsert-refused-a-key-that-it-left-alone.md) held only in a transaction or with `RETURNING`, which all its tests had. Otherwise the statement gave `21000`.

**Found by** a model that tested the fixes of the binder and optimizer, by comparing with PostgreSQL.

**Cause.** A statement that is its own transaction first assumes that its keys are free. The first row of a key then seems to be inserted.

**Fix.** Before it refuses a repeat, the statement looks its keys up, as it did when `RETURNING` failed.

**Tests.** `TestScripts/postgres/repeated_upserts.txt`.

**Cost.** One read for an upsert that repeats a key.
