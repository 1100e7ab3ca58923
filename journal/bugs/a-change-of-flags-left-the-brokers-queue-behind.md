# A change of flags left the broker's queue behind

**How it showed.** After a topic was added, none of 20 queued messages was saved.

**Found by** a model that read the manual's limits.

**Cause.** The client id was a hash of the flags.

**Fix.** Each session has a locked folder. New flags take over the session of a stopped subscriber with an overlapping topic, end its old subscriptions, and still read its queued messages by its old topics. A new session has the id that it always had.

**Not chosen.** One id for all, since two subscribers would take each other's session. Nor asking the broker, which makes a session by being asked for it.

**Test.** `TestTheBrokersQueueOutlastsAChangeOfFlags`.

**Cost.** The command now has files. Where they do not last, only `--client-id` helps.
