# Connectors acknowledged messages that they kept nowhere

**Found by** a model that tested 0.6.0 (K815, O820).

**How it showed.** After one start with a wrong `--format` or `--record-key`, the broker had no more messages, none was saved, and 2,000 were in `shoal.refused_lines`.

**Cause.** An unreadable message, or a line that a node found malformed, was only offered to that log, which is bounded.

**Fix.** It is kept whole in `rejected_text_readings`, or stays with the broker while the flags have read nothing. [The design](../unreadable-messages.md) has the options and the cost.

**Tests.** `TestAWrongFlagLeavesTheQueueWithTheBroker`, `TestEveryUnreadableMessageIsKeptWhole`, `TestEveryLineThatANodeFindsMalformedIsKeptWhole`, `TestAWrongFlagCommitsNothing` and `TestFlagsThatHaveReadARecordKeepUnreadableOnesWhole`.
