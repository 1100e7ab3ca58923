# `shoal mqtt` forgot what earlier connections had shown

**Found by** a model that tested 0.6.0.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| M803 | New filters that overlap dropped a former one's queue | What fitted only the widened filter was passed over | The session keeps the former topics as wanted until their queue is saved | `TestNewFiltersThatOverlapSaveTheQueueOfAFormerOne` |
| M804 | After a broker's pause it spoke 3.1.1, and fell behind for good | Any failure of 5 was taken for an old broker | A probe under another id must be answered, and 5 must then fail again | `TestABrokerThatFailsOneGreetingIsNotTakenForAnOldOne` |
| M807 | A restart in the repeated hour lost its second pass | A topic's clock lived in memory | It starts from the topic's newest saved time. With none, the time is in doubt | `TestARestartInTheHourThatRepeatsKeepsItsPass` |
| M809 | A broken connection doubled messages | One receipt was kept for an id that several messages had in flight | Each has its own | `TestMessagesThatShareAnIDInFlightAreEachKnownWhenTheyAreResent` |
| M805 | Halves of a post made deferred readings late | The newer half was sent whatever became of the older | A device's newer lines wait with its deferred ones | `TestNoLinePassesADeferredOneOfItsDevice` |

For M804, remembering that a broker spoke 5 would leave no way back if it were replaced by an old one, and would not help a first run.
