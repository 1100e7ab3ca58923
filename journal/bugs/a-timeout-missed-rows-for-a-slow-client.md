# A timeout missed rows that went to a slow client

**Found by** a model that traced unexplained failures, from another tester's lead.

**How it showed.** Under a `statement_timeout` of 0.5 s, a `FETCH`, a `SELECT` and a `COPY TO` each sent 600 wide rows for 3 s, and succeeded. Release 0.4.0 does too.

**Cause.** Between the rows of one batch, the connection looked only at the task's context. The timeout is on one that derives from that, so only the next batch noticed it, and a last batch never did. `COPY TO` looked at neither.
A `FETCH` that so succeeded had still canceled its cursor's query.

**Fix.** Both look at the statement's context. A `FETCH` whose cancel has reached the cursor fails itself.

**Not changed.** A client that reads nothing at all gets the error when it reads again. `idle_in_transaction_session_timeout` bounds that.

**Tests.** `TestATimeoutEndsAStatementThatIsSendingItsLastRows`, `TestAFetchFailsIfItsCancelEndsTheCursor`.

**Cost.** One look at a context for each row of `COPY TO`, which was not measured.
