# Sparkplug messages were lost while the cluster was away

**How it showed.** 1,938 of 3,064 messages were never saved, and no gap was recorded.

**Found by** a model that tested posts and brokers.

**Cause.** With its queue full the host stopped reading, but stayed online. Its next connection knew no sequence numbers. Withheld acknowledgements could fill the broker's window sooner still.

**Fix.** The host goes offline at half its queue, and returns when that is saved. It acknowledges at once, since its clean session never gets a message again. It keeps the nodes across connections, records a lost one, and checks its table before it first goes online.

**Test.** `TestTheHostResignsBeforeItsQueueIsFull`, `TestALostConnectionMakesSensorsStaleAndIsRecorded`.

**Cost.** The queue has further room for one birth and death of every metric. Otherwise a large plant's births would take the host offline, and so cause further births.
