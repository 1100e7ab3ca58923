# A pipeline miscounted its repeats

**Found by** a model that tested [one draw for repeated INSERTs](a-message-of-serial-inserts-ran-out-of-time.md), when a suspected bug would not show. That change caused it, so no release has it.

**How it showed.** Three pipelines of an `INSERT` and a `SELECT` got the ids 1, 3 and 5 on an idle node. And a batch of one prepared `INSERT` did not share a draw at all.

**Cause.** A connection reads one message ahead, to see whether it is a `Sync`. The count of repeats began after that one, and so missed the `Parse` of another statement, or the `Bind` of the first repeat. Its test had no connection.

**Fix.** The count begins with that message.

**Tests.** `TestAPipelineOfDifferentStatementsSkipsNoSerialValue`, `TestOnlyRepeatsThatHaveArrivedAndFollowAtOnceAreCounted`.

**Cost.** If a row of a prepared batch cannot be bound, up to nine values are skipped.
