# A space between INSERTs skipped serial values

**Found by** a model that tested [one draw for repeated INSERTs](a-message-of-serial-inserts-ran-out-of-time.md) against release 0.4.0. That change caused it, so no release has it.

**How it showed.** Four `INSERT`s in one message got the ids 1, 5, 8 and 9 on an idle node, if one had a space before its semicolon.

**Cause.** Repeats were counted without their trailing space, but took over the values only if that was equal too. Otherwise the values were dropped.

**Fix.** One function says what repeats have in common.

**Test.** `TestRepeatedInsertsShareADrawAndLeaveNoGap`.

**Cost.** None.
