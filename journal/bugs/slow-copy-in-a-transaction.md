# In a transaction block, a COPY of rows that took over 30 s always failed

**Found by** a review of the last release.

**How it showed.** A client sent rows steadily for 45 s, and got `72000` at the end. psycopg opens a block by default.

**Cause.** The keys were looked up at the snapshot of the statement's start, which nothing held.

**Fix.** Under `READ COMMITTED` the statement takes a new snapshot when its input has ended, if its table is the same there. `REPEATABLE READ` holds its snapshot already.

**Test.** `TestCopyInATransactionOutlastsItsSnapshot`.

**What was set aside.** Holding the first snapshot would cost every replica memory for as long as the client takes.

**Cost.** One read of the clock. A column that is added during the input fails the `COPY` with `40001`.
