# NATS withheld a queue for longer than its filter was kept

**Found by** the model that fixed [the giving up of filters](a-filter-was-given-up-before-its-queue-was-saved.md), as what that fix left.

**How it showed.** At NATS with an `ack_wait` of 50 s, a subscriber was killed and started with a wider filter. 2 of 3,001 messages were kept.

**Cause.** It took 35 s for the longest that a broker withholds messages, and NATS drops them with the filter.

**Fix.** It measures that time. The first message of the connection, the *marker*, is saved and not acknowledged until NATS sends it again. By then NATS has resent all that earlier connections left, and the wait after a shared window is as long.
With no marker, the filter is kept. One that overlaps it is taken as early as before, and can bring a marker. The state folder notes that both are in force.
Other brokers never resend on a connection, and resend at once on the next. They are told from NATS by granting a filter with a space, for which NATS has no subject.

The same run now keeps all 3,001, and one with two queues all 25,001. In each, NATS let others pass about 1,000, which were rejected as late.
Two runs with 1,301 live messages, all but one with no timestamp, saved each once.

**What failed.** Letting the overlapping filter wait for the marker too. After a clean stop, new topics then began 30 s later than before.

**Not chosen.** Waiting for the operator's word at every broker of 3.1.1. Either a wider filter waits too, and its new topics are lost meanwhile, or both stay for days, and at a broker that sends one copy every second equal message is taken for a repeat.
Breaking the connection to get the marker back from any broker, which makes live messages late.

**Tests.** `TestAFilterIsKeptHoweverLongItsBrokerWithholdsItsQueue`, `TestAMarkerIsAcknowledgedOnceAndOnlyWhenItIsSaved`, and `TestNATSLosesNoWithheldMessageToAChangeOfFilters` with a real server.

**Cost.** At NATS, every change of filters lasts one `ack_wait` from its first message, and the old topics are saved meanwhile. While both filters are in force, each message with no timestamp leaves a rejected `repeat`: 617 and 574 in those two runs.
Another broker whose access rules refuse the filter with a space was taken for NATS, which [was mended](access-rules-made-a-broker-pass-for-nats.md).

**Assumed.** That one session's filters have one `ack_wait`, and that a broker which grants that filter resends when a client connects, as MQTT demands.
