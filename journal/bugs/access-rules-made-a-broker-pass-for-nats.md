# Access rules made a broker pass for NATS

**Found by** a model that tested [the measuring of NATS's wait](nats-withheld-a-queue-for-longer-than-a-filter-was-kept.md), which brought it in.

**How it showed.** Aedes allowed only a list of filters. After a filter was widened, 100 equal messages made 50 readings and 50 rejected repeats. After a change to another plant, the former was still saved.

**Cause.** Any refusal of the filter with a space counted as that of NATS, and so did hanging up. The subscriber then waited for ever for its marker, with both filters in force.

**Fix.** After a refusal it asks for the same filter with no space. A rule of NATS that allows a wildcard allows the names that fit it, so a broker that refuses this too is another.
So is one that hangs up at the question three times in a row, each just after a round trip, since NATS answers it. Both questions have QoS 0, which takes none of NATS's window.

**Tests.** `TestABrokerThatAllowsOnlyAListOfFiltersIsNotTakenForNATS`, `TestNATSIsToldFromMosquitto`.

**Cost.** Up to three more round trips at a change of filters. By reasoning, NATS at its limit of subscriptions passes for another broker, and gets 35 s.

**What stays.** If no filter has a wildcard, NATS and another broker with the same rules give the same answers. It counts as NATS, which loses no message. `TestABrokerThatAllowsOnlyFiltersWithNoWildcardIsNotTakenForNATS` shows it.
