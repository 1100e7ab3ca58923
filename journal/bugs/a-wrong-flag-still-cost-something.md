# A wrong flag of `shoal mqtt` still cost something

**Found by** a model that tested the connectors' fixes. No release had these bugs.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a wrong `--format` had met a queue of 30,000 messages, SIGTERM never ended the command, and it kept a core busy | A stop's time limit worked by failing the next request. Lines that wait for a proof of the flags make none | With no room for more, the loop ends once that time is over |
| A run with the wrong `--format`, and then one with the right one, saved none of 100 retained readings | Retained values with no time had filled the room of a first run, so all retained messages were kept at once as unreadable. The next run passed them over as saved | Only one that lacks nothing but its time is kept at once |

**Cost.** Such a stop takes its full 10 s. Ending at once would drop messages of QoS 0 that wait behind deferred lines, which may still be saved in that time.

**Tests.** `TestAStopEndsWhileAWrongFlagHasFilledTheRoom` and `TestARetainedMessageThatOtherFlagsMayReadStaysWithTheBroker`.
