# Short waits put off a message's refusal

**Found by** the promise check, which a tester ran after [the first fix](each-statement-had-its-own-deadline.md).

**How it showed.** Messages of up to six statements were refused after 2.17 s and 2.65 s, and on a crowded disk after up to 5.2 s.
There, single statements of the extended protocol also took 2.1 to 2.4 s. In two that the nodes logged, the run began 0.68 s after the request and still had its full 1.6 s.

**Cause.** A statement took over only earlier waits of 400 ms or more, and a run only those waits of its preparing that had been noted. All other time was forgotten.
One wait that was never noted was a snapshot's reading the clock again and again, until that carried the catalog's version. The logs do not show whether it was the one.

**Fix.** Every step takes over the age of the earlier ones. A message of up to ten statements takes over all their waits too. A longer one does not, since a script that is slow and healthy would then always fail at 1.85 s.
Reading the clock again counts as waiting, and ends with the request.

**A twin,** which the promise check showed after that fix: an `INSERT` with a serial column was refused after 2.25 s. Its wait for another session's change of the sequence was not counted, and now is.

**Two bugs beside it,** which refused healthy requests. The time spent on a long scan counted as a wait, so the statement after one of 1.9 s started with its time used up.
And a hub took all of a request's age for waiting, so it refused at once one that was old for reasons of its own.

**Tests.** `sql` `TestAMessagesStatementsShareTheTimeThatTheyWereHeldUp`, `TestALongScriptsStatementsTakeOverItsAgeButNotItsWaits`, `TestARunTakesOverTheAgeOfItsPreparing`, `TestWaitingForAnothersChangeOfASequenceCountsTowardTheDeadline`;
`ask` `TestReadingTheClockAgainAndAgainCountsTowardTheDeadline`; `sim` `TestAHubServesARequestThatIsOldForReasonsOfItsOwn`; `pgwire` `TestAPipelinesLengthIsKnownOnceItsSyncHasArrived`.

**Cost.** On a slow cluster, a short message that would have finished after more than 1.85 s now gets `53000`, or `40003` in its commit.
A statement that starts late in a long script's first 2 s outlasts only 300 to 400 ms of trouble.

**Long scripts.** One of over ten statements is refused within 2 s of its arrival if it meets the outage in its first 1.6 s, and otherwise within 2 s of meeting it. `sql` `TestALongScriptHasOnlyOneDeadline` checks both, with the outage
at each of 30 statements, and that the same script succeeds without one. No code had to change for it.
That test at first demanded 2 s from the arrival of every script, which no rule can give while it lets one run for longer: a statement that starts at 1.99 s cannot tell an outage from an ordinary wait in 10 ms.
